#!/usr/bin/env python3
"""Three processes on one mount each overwrite their own block of one file, while the mount is cut off for 60 s.

Expected (S3): each pwrite fails after about 25 s. With --control, each process has its own file.
"""
import mmap
import os
import time

from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit


def check_writes(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    descriptors, durations = [], memoryview(mmap.mmap(-1, PAGE_SIZE)).cast("d")
    for index in range(3):
        descriptors.append(os.open(cluster.mounts[0] / f"file{index if is_control else 0}", os.O_WRONLY | os.O_CREAT))
        os.pwrite(descriptors[-1], bytes(3 * PAGE_SIZE), 0)

    def write_block(index: int) -> None:
        start_time = time.monotonic()
        try:
            os.pwrite(descriptors[index], b"x" * PAGE_SIZE, index * PAGE_SIZE)
        except OSError:
            pass
        durations[index] = time.monotonic() - start_time

    cluster.run_cluster_command("isolate-mount", 0)
    process_ids, deadline = [start_child(write_block, index) for index in range(3)], time.monotonic() + 60
    blocked_ids = [process_id for process_id in process_ids if wait_for_exit(process_id, deadline - time.monotonic()) is None]
    cluster.run_cluster_command("heal")
    for process_id in blocked_ids:
        wait_for_exit(process_id, 30)
    return max(durations) > 35, f"the calls returned after {sorted(round(duration) for duration in durations[:3])} s"


run_check(check_writes, mount_count=1)
