# T433: a directory inherited its own former project

Found by the check: a stress test for [U36](u36-conversion-charges-other-project.md), in 2 of 10 runs.

**Symptom.** Without any fault, `fsck` reported the root of a project whose quota was lost. The tree below it counted for no listed project, and escaped the limit of the one around it.

**Cause.** A project's ID is the inode of its root. A directory that is moved out of a project keeps that ID until its conversion. If the root is moved into it meanwhile, then `quota delete`, the rename or a conversion gave the root its own inode as the project of its parent.

**Fix.** No directory inherits its own inode. The conversion that is on its way to the parent corrects it. `fsck --repair` gives an existing one a quota without limits, which `quota delete` then removes.

**Cost.** None.

**Test.** `TestDirectoryDoesNotInheritItsOwnFormerProject`. The stress test then passed 24 of 24 runs.
