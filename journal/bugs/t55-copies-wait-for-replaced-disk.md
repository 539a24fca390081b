# T55: copies waited for a disk that had been replaced

Found by an independent test of the operator's procedures.

**Symptom.** A cluster was stopped during the refill of a replaced disk. Started from copies of its directories, it never served again.

**Cause.** A copy waits for every node in its descriptors, and those still named the former ID. Only a leader could remove it.

**Fix.** At its first start, a copy saves which nodes its own membership file records as replaced. It does not wait for such a node while another answers at that address. A disk that was replaced later may have been the only witness of a lost write, so what gossip adds does not count.

**Limit.** A replacement that had another address already in the copy is not recognized. That needs `--trust-copied-directory`.

**Test.** `TestCopyWaitsOnlyForADiskThatWasReplacedAfterIt` in `internal/cluster/node`.
