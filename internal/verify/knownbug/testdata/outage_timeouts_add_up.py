"""Without a majority, calls in one directory fail one after another, each after 25 s. With --control, there is one call."""
import contextlib
import os
import time

from cluster_harness import Cluster, run_check, start_child, wait_for_exit

MAX_CALL_SECONDS = 35


def check_timeouts(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    directory = os.open(cluster.mounts[0], os.O_RDONLY)

    def make_directory(name: str) -> None:
        with contextlib.suppress(OSError):
            os.mkdir(name, dir_fd=directory)

    for index in range(2):
        cluster.run_cluster_command("kill-node", index)
    start_time = time.monotonic()
    for process_id in [start_child(make_directory, str(index)) for index in range(1 if is_control else 3)]:
        wait_for_exit(process_id, 120)
    duration = time.monotonic() - start_time
    return duration > MAX_CALL_SECONDS, f"the last mkdir returned after {duration:.0f} s"


run_check(check_timeouts, mount_count=1)
