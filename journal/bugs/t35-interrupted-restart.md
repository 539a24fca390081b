# T35: an interrupted `node restart --all` could not be repeated

Found by an independent test of the operator's procedures.

**Symptom.** The repetition was refused, because ranges would have no majority.

**Cause.** It began with the first address again, while another node was still drained.

**Fix.** Drained nodes come first.

**Test.** `TestRestartOfAllNodesContinuesWithTheDrainedOne`.
