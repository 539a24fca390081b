#!/usr/bin/env python3
"""Two processes on two mounts store to different pages of one file and call munmap. A mapping on the other mount must then show the store.

Control: msync(MS_SYNC) precedes each munmap.
"""
import ctypes
import mmap
import os

from call_support import libc, map_shared, sync_mapping
from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

ITERATION_COUNT, FILE_LENGTH = 300, 2 * PAGE_SIZE


def check_visibility(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "file").write_bytes(bytes(FILE_LENGTH))
    stale_counts = memoryview(mmap.mmap(-1, 16)).cast("Q")

    def store_counters(mount_index: int) -> None:
        writer, reader = os.open(cluster.mounts[mount_index] / "file", os.O_RDWR), os.open(cluster.mounts[1 - mount_index] / "file", os.O_RDONLY)
        offset = mount_index * PAGE_SIZE
        remote_counter = ctypes.c_long.from_address(libc.mmap(None, FILE_LENGTH, mmap.PROT_READ, mmap.MAP_SHARED, reader, 0) + offset)
        for expected_value in range(1, ITERATION_COUNT + 1):
            address = map_shared(writer, FILE_LENGTH)
            ctypes.c_long.from_address(address + offset).value = expected_value
            assert remote_counter.value <= expected_value  # Caches the page on the other mount.
            if is_control:
                sync_mapping(address, FILE_LENGTH)
            assert libc.munmap(address, FILE_LENGTH) == 0
            stale_counts[mount_index] += remote_counter.value != expected_value

    child_ids = [start_child(store_counters, mount_index) for mount_index in range(2)]
    assert [wait_for_exit(child_id, 100) for child_id in child_ids] == [0, 0]
    return sum(stale_counts) > 0, f"the remote mapping lacked the store after {sum(stale_counts)} of {2 * ITERATION_COUNT} munmap calls"


run_check(check_visibility)
