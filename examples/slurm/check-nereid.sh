#!/bin/sh
# A HealthCheckProgram of Slurm. It drains this node while its Nereid mount is unusable, and resumes it afterwards.
set -eu
mount_point=${1:-/mnt/nereid}
node=${SLURMD_NODENAME:?slurmd sets this variable}
reason="nereid: $mount_point is unusable"

# The timeout exceeds the 25 s of a mount, and is below the 60 s after which slurmd kills this script.
check_mount() {
	findmnt --nocanonicalize --types fuse.nereid --mountpoint "$mount_point" && timeout --signal KILL 40 stat "$mount_point"
}

if check_mount >/dev/null 2>&1; then
	expected_reason=$reason
	set -- State=RESUME
else
	expected_reason=none
	set -- State=DRAIN Reason="$reason"
fi
# A node that is drained for another reason stays as it is.
if [ "$(sinfo --noheader --Node --nodes "$node" --format %E | head -n 1)" = "$expected_reason" ]; then
	scontrol update NodeName="$node" "$@"
fi
