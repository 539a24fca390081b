# U29: two complete backups that did not start

Found by an independent test of clones and recovery.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `node restore --engine-directory` said "holds no store" if the engine's former path was absent. | It followed the link before it corrected it. | The order is reversed. | `TestBackupOpensWithoutTheFormerPathOfItsEngine` |
| The clone of a backup from during a refill waited for the replaced node, as did a move to new addresses. | A copy recognized the successor only by the former node's address ([T55](t55-copies-wait-for-replaced-disk.md)). | It also saves the ID of the node that had that address in the copy, and accepts that node at any address. | `TestCopiesAtNewAddressesDoNotWaitForAReplacedDisk` |

**Cost.** One more field in the identity of an unverified store, which earlier versions ignore.
