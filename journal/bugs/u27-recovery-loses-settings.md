# U27: after `node recover`, a quota limited nothing, or ACLs were off

Found by two independent tests of recoveries.

**Cause.** A quota and `acl enable` each have one part in a system range and one in the inodes, and a recovery can lose either. `fsck` checked only for a project without its quota.

| Symptom | `fsck` now reports | `--repair` | Test |
|---|---|---|---|
| A listed quota counted 0 and limited nothing | `wrong project` | Converts the directory again | `TestRepairConvertsTheDirectoryOfAQuotaAgain` |
| `acl status` was `disabled`, and granted users were refused | `lost setting` | Enables ACLs | `TestRepairEnablesTheACLsThatInodesHave` |

**Limit.** Nothing outside the first system range records the snapshot schedule or the limits of a quota, so `fsck` cannot restore them. The plan of `node recover` and the manual now name them. A mount that starts between the recovery and the repair enforces no ACL, and refuses what one grants, until it is remounted.
