#!/usr/bin/env python3
"""Mount 1 truncates a log to 0, while mount 0 has one appender and two sendfile readers.

The bug is a zero byte, which nobody wrote. The control truncates on mount 0.
"""
import ctypes
import mmap
import os
import random
import time

from cluster_harness import run_check, start_child, wait_for_exit
RECORD_LENGTH = 9000
wrong_count = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))

def append_records(path, deadline):
    descriptor = os.open(path, os.O_APPEND | (os.O_WRONLY if "WRITE_ONLY" in os.environ else os.O_RDWR))
    while time.monotonic() < deadline:
        os.write(descriptor, b"r" * RECORD_LENGTH)
        time.sleep(random.random() * .002)

def copy_file(path, deadline):
    descriptor, sink = os.open(path, os.O_RDONLY), os.memfd_create("sink")
    while (start_time := time.monotonic()) < deadline:
        os.lseek(sink, 0, os.SEEK_SET)
        data = os.pread(sink, os.sendfile(sink, descriptor, 0, 1 << 22), 0)
        if 0 in data:
            wrong_count.value += 1
            os.write(1, f"length {len(data)}, zeros in [{data.index(0)}, {data.rindex(0) + 1}), {time.monotonic() - start_time:.3f} s\n".encode())
        time.sleep(random.random() * .002)

def check_copies(cluster, is_control):
    path, deadline, truncation_count = cluster.mounts[0] / "log", time.monotonic() + 40, 0
    path.touch()
    children = [start_child(function, path, deadline) for function in (append_records, copy_file, copy_file)]
    descriptor = os.open(cluster.mounts[not is_control] / "log", os.O_WRONLY)
    while time.monotonic() < deadline:
        os.ftruncate(descriptor, 0)
        truncation_count += 1
        time.sleep(random.random() * .06)
    assert all(wait_for_exit(child, 40) == 0 for child in children)
    return wrong_count.value > 0, f"{wrong_count.value} copies with zeros in {truncation_count} truncations"

run_check(check_copies)
