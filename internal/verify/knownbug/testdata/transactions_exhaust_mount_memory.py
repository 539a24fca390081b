"""Each open transaction keeps up to 1 MiB in the mount's heap, without a limit. The control aborts each after its write."""
import fcntl
import os
import time
from pathlib import Path

from cluster_support import Cluster, run_check
from operator_cluster import MIB
from quota_support import IOCTL_ABORT, IOCTL_BEGIN

TRANSACTION_COUNT = 900
# Over three times the mount's memory target of 144 MiB.
MAX_RESIDENT_BYTES = 512 * MIB


def check_memory(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    for _ in range(TRANSACTION_COUNT):
        descriptor = os.open(cluster.get_mount_path(0) / "file", os.O_WRONLY | os.O_CREAT)
        fcntl.ioctl(descriptor, IOCTL_BEGIN)
        os.write(descriptor, b"x" * (MIB - 1))
        if is_control:
            fcntl.ioctl(descriptor, IOCTL_ABORT)
    time.sleep(15)
    resident_bytes = int(Path(f"/proc/{cluster.get_process_id('mount-0')}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return resident_bytes > MAX_RESIDENT_BYTES, f"after 15 s without a call, the mount has {resident_bytes // MIB} MiB resident"


run_check(check_memory, "--mounts", 1)
