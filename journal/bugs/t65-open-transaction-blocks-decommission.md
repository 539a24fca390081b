# T65: an open transaction blocked a decommission

Found by an independent test of the operator's procedures.

**Symptom.** With 80 MiB written in an idle transaction, the decommission of one of six nodes did not end until the commit.

**Cause.** A sealed coded range keeps its six voters until it is empty. Maintenance rewrites only committed chunks, because only the client knows the extents of the others.

**Fix.** Every 10 s, a transaction with coded intents asks whether their range is sealed. It then stages each chunk again as three copies under the same source, changes the space that its commit will name, and deletes the coded intents (`content/transaction_evacuation.go`). Only that change excludes the transaction's own calls. If the commit comes first, maintenance deletes the unused copies.

**Cost.** One request per 10 s for such a transaction. If a copy fails, for lack of space or in an outage, the transaction stays valid and the decommission waits for its end, as before: a second attempt could find a key without its bytes.

**Test.** `TestOpenTransactionDoesNotBlockTheDecommissionOfOneOfSixNodes` in `internal/cluster/lifecycle`.
