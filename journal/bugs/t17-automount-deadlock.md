# T17: `mount.nereid` deadlocked under an automounter

Found by an independent test of the operator's tools.

## How it showed

With `x-systemd.automount` or autofs, the first access blocked until a timeout, or for good.

## Cause

The helper started the mount in a new session. An automounter blocks every access from outside its process group until the mount exists. The mount also refused to cover the automounter's trigger.

## Fix

The mount leaves the session after it has mounted, and covers `autofs`.

## Test

`TestMountHelperKeepsItsProcessGroupUntilItHasMounted`.
