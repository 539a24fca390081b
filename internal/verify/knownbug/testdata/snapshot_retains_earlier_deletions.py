"""A snapshot that is created just after `rm -r` retains the space of the removed files. The control waits 20 s between the two."""
import os
import shutil
import time

from cluster_support import Cluster, run_check
from operator_cluster import MIB, SetupError, wait_until

FILE_COUNT, FILE_MIB = 12, 16
RECLAMATION_TIMEOUT_SECONDS = 90


def check_retention(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    root = cluster.get_mount_path(0)
    (root / "temporary").mkdir()
    for index in range(FILE_COUNT):
        (root / "temporary" / str(index)).write_bytes(os.urandom(FILE_MIB * MIB))
    time.sleep(10)
    shutil.rmtree(root / "temporary")
    time.sleep(20 if is_control else 0)
    cluster.run_checked_command("snapshot", "create", "empty")
    if names := os.listdir(root / ".snapshots/empty"):
        raise SetupError(f"the snapshot has {names}, expected no entry")
    has_returned = wait_until(lambda: cluster.get_used_mib() < FILE_COUNT * FILE_MIB // 4, RECLAMATION_TIMEOUT_SECONDS, "the space returns", 2, is_required=False)
    return not has_returned, f"the filesystem and its snapshot are empty, and df shows {cluster.get_used_mib()} MiB used"


run_check(check_retention, "--mounts", 1, "--node-flag=--capacity=900MiB")
