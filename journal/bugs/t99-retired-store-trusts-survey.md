# T99: a retired store gave up the last good part of a chunk

Found by a reading of the fix of T64, and confirmed in tests of whole clusters in virtual time. It was not shown on separate processes.

**Symptom.** A node that returned after `node recover` freed a fragment, or deleted its retired store, and the chunk was then unreadable for good.

**Causes.** The decision rested on a survey, which reads only the index of each member.

- A voter's part was corrupt, and no read or scrub had found that yet. After a recovery there is often no spare part.
- A part counted for the deletion of the store although only a learner or a former member had it, possibly only staged.
- Once the corruption was known, the retired part still could not replace it, because only a backfill overwrote a part.

**Fix.** Before a retired part is freed or its store deleted, enough voters acknowledge their parts under the key, as for a write, and the returning node fetches and verifies them. A retained part is verified at a voter in the same way, if it is in a retired store or if only one voter has a copy. A retired part repairs a corrupt one.

**Cost.** By the code, a returning node reads one copy, or up to four fragments of 4+2, for each chunk in its retired store. It was not measured. Passes that can free nothing still use only the survey.

**Tests.** `TestRetiredStoreOutlastsUndetectedCorruptionOfAVoter`, `TestRetainedPartOfRetiredStoreOutlastsUndetectedCorruptionOfAVoter` and `TestRetiredStoreOutlastsAPartThatOnlyALearnerHas` in `internal/kv/payloadserver`.
