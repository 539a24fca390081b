"""The used space of df falls when two of four nodes are lost, so that nothing is rebuilt. With --control, all nodes run."""
import os
import time

from cluster_harness import MIB, Cluster, run_check


def get_used_mebibytes(cluster: Cluster) -> float:
    time.sleep(8)
    status = os.statvfs(cluster.mounts[0])
    return (status.f_blocks - status.f_bfree) * status.f_frsize / MIB


def check_used_space(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    for index in range(48):
        (cluster.mounts[0] / str(index)).write_bytes(os.urandom(2 * MIB))
    before = get_used_mebibytes(cluster)
    for index in range(0 if is_control else 2):
        cluster.run_cluster_command("kill-node", index)
    after = get_used_mebibytes(cluster)
    return after < 0.9 * before, f"the used space went from {before:.0f} to {after:.0f} MiB"


run_check(check_used_space, mount_count=1, start_flags=("--nodes", "4", "--node-flag=--capacity=600MiB", "--node-flag=--repair-delay=2s"))
