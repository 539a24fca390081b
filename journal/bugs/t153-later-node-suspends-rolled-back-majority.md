# T153: a brief start of a later node suspended a rolled-back majority

Found by an independent test of the fix of [T107](t107-later-node-retires-rolled-back-cluster.md), which caused it.

**Symptom.** Two of three rolled-back nodes still refused every request 30 s after the later node had stopped.

**Cause.** They waited for an answer of the third, which a lost node never gives.

**Outcome.** That wait was removed with the fix. The same steps now show T107: both nodes give up their stores. Its expected failure covers this.
