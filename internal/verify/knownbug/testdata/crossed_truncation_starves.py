#!/usr/bin/env python3
"""On each of two mounts, one process stores to a shared mapping, and another repeats ftruncate beyond that mapping. There is no fault.

Expected (W26, B5): no ftruncate takes over MAX_SECONDS. With --control, nobody stores.
"""
import mmap
import os
import random
import time

from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

FILE_COUNT, DURATION_SECONDS, MAX_SECONDS, MAPPED_LENGTH = 10, 30, 12, 6 * PAGE_SIZE - 1000


def check_truncations(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    deadline, max_durations = time.monotonic() + DURATION_SECONDS, memoryview(mmap.mmap(-1, 16 * FILE_COUNT)).cast("d")

    def store_bytes(path: str, index: int) -> None:
        mapping = mmap.mmap(os.open(path, os.O_RDWR), MAPPED_LENGTH)
        while time.monotonic() < deadline and not is_control:
            for page_index in (0, 2, 4, 5):
                mapping[page_index * PAGE_SIZE + index] = random.randrange(256)
            time.sleep(0.01)

    def truncate_file(path: str, index: int) -> None:
        descriptor = os.open(path, os.O_RDWR)
        while (start_time := time.monotonic()) < deadline:
            os.ftruncate(descriptor, MAPPED_LENGTH + random.choice([0, 10, 500, 9000]))
            max_durations[index] = max(max_durations[index], time.monotonic() - start_time)
            time.sleep(random.uniform(0, 0.002))

    process_ids = []
    for file_index in range(FILE_COUNT):
        (cluster.mounts[0] / str(file_index)).write_bytes(bytes(MAPPED_LENGTH))
        for mount_index, mount in enumerate(cluster.mounts):
            process_ids += [start_child(function, mount / str(file_index), 2 * file_index + mount_index) for function in (store_bytes, truncate_file)]
    statuses = {wait_for_exit(process_id, max(0, deadline + 15 - time.monotonic())) for process_id in process_ids}
    return max(max_durations) > MAX_SECONDS or statuses != {0}, f"longest ftruncate of each process in seconds: {[round(duration, 1) for duration in max_durations]}; exit statuses {statuses}"


run_check(check_truncations, timeout_seconds=60)
