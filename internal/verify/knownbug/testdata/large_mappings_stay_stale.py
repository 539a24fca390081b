#!/usr/bin/env python3
"""A cut-off mount with much mapped memory still caches a page after another mount's write to it has returned.

One process maps 3 GiB with O_RDWR. With TRIGGER=processes, 64 processes map 1 GiB with O_RDONLY. The control maps 1 MiB.
"""
import ctypes
import mmap
import os
import time

from call_support import libc
from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

MADV_POPULATE_READ = 22
HAS_MANY_PROCESSES = os.environ.get("TRIGGER") == "processes"
# The mount scans the mappings of other processes at most this many seconds apart.
MAX_SCAN_INTERVAL = 5


def check_residency(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    length, child_count, flags = (1 << 30, 63, os.O_RDONLY) if HAS_MANY_PROCESSES else (3 << 30, 0, os.O_RDWR)
    length = 1 << 20 if is_control else length
    writer = os.open(cluster.mounts[1] / "file", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(writer, length)
    address = ctypes.c_void_p(libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, os.open(cluster.mounts[0] / "file", flags), 0))
    ready_pipe, exit_pipe = os.pipe(), os.pipe()

    def populate_mapping() -> None:
        assert libc.madvise(address, ctypes.c_size_t(length), MADV_POPULATE_READ) == 0

    def hold_mapping() -> None:
        populate_mapping()
        os.write(ready_pipe[1], b"1")
        os.read(exit_pipe[0], 1)

    populate_mapping()
    child_ids = []
    for _ in range(child_count):
        child_ids.append(start_child(hold_mapping))
        os.read(ready_pipe[0], 1)
    time.sleep(MAX_SCAN_INTERVAL if child_ids else 0)
    residency = ctypes.create_string_buffer(length // PAGE_SIZE)
    cluster.run_cluster_command("isolate-mount", 0)
    start_time = time.monotonic()
    os.pwrite(writer, b"\1", length - 1)
    write_duration = time.monotonic() - start_time
    assert libc.mincore(address, ctypes.c_size_t(length), residency) == 0
    cluster.run_cluster_command("heal")
    os.write(exit_pipe[1], bytes(child_count))
    assert all(wait_for_exit(child_id, 100) == 0 for child_id in child_ids)
    cached_count = residency.raw.count(1)
    return cached_count > 0, f"{cached_count} of {length // PAGE_SIZE} pages were cached after a write of {write_duration:.2f} s"


run_check(check_residency)
