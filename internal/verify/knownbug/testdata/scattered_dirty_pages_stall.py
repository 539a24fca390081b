#!/usr/bin/env python3
"""Processes on two mounts store to their own byte in every second page of one 32 MiB file, and call msync and fsync. There is no fault.

Expected (S29, S30, B5): every call succeeds, and the processes end. With --control, all processes use one mount.
"""
import mmap
import os
import time
from pathlib import Path

from cluster_harness import MIB, PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

FILE_SIZE, DURATION_SECONDS, TIMEOUT_SECONDS = 32 * MIB, 12, 35


def check_stores(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "array").write_bytes(bytes(FILE_SIZE))
    paths = [cluster.mounts[0 if is_control else index] / "array" for index in range(2)]
    start_time = time.monotonic()
    deadline = start_time + DURATION_SECONDS

    def store_bytes(path: Path, index: int) -> None:
        mapping, round_count = mmap.mmap(os.open(path, os.O_RDWR), FILE_SIZE), 0
        while time.monotonic() < deadline:
            round_count += 1
            for offset in range(index, FILE_SIZE, 2 * PAGE_SIZE):
                mapping[offset] = round_count % 255 + 1
            if round_count % 3 == 0:
                mapping.flush()
            time.sleep(0.005)
        mapping.flush()

    def sync_file(path: Path) -> None:
        descriptor = os.open(path, os.O_RDWR)
        while time.monotonic() < deadline:
            os.fsync(descriptor)
            time.sleep(0.1)

    process_ids = [start_child(store_bytes, paths[index // 2], index) for index in range(3)] + [start_child(sync_file, path) for path in paths]
    statuses = [wait_for_exit(process_id, max(0, deadline + TIMEOUT_SECONDS - time.monotonic())) for process_id in process_ids]
    wait_channels = [Path(f"/proc/{process_id}/wchan").read_text() for process_id, status in zip(process_ids, statuses) if status is None]
    return set(statuses) != {0}, f"exit statuses (None if blocked, 2 after an error) after {time.monotonic() - start_time:.0f} s: {statuses} {wait_channels}"


run_check(check_stores, timeout_seconds=70)
