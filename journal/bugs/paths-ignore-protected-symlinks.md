# `nereid:` paths ignored `fs.protected_symlinks`

**Found by** a review. The root of the filesystem is sticky and writable by all, so a user could lead root's `nereid cp`, `cp -r` or `write` through a link that the kernel would refuse in a mount.

**Cause.** The client resolves these paths itself.

**Fix.** It applies the rule of the kernel's `may_follow_link` to the last component, unless the machine's setting reads as 0. Local paths are now [resolved by the kernel](u13-copy-takes-foreign-metadata.md).

**Test.** `TestPathObeysProtectedSymlinks`. It sets the rule in the credentials, because the setting is global.
