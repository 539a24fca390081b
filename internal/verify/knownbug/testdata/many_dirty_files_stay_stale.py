#!/usr/bin/env python3
"""A cut-off mount with dirty pages in 400 files shows old bytes after another mount's writes have returned.

The control has 20 files.
"""
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from call_support import map_shared
from cluster_harness import Cluster, run_check, start_child, wait_for_exit

MAPPED_LENGTH = 4 * 4096


def use_mapping(path: Path, ready_output: int, start_input: int, result_output: int) -> None:
    address = map_shared(os.open(path, os.O_RDWR), MAPPED_LENGTH)
    ctypes.memset(address, 1, MAPPED_LENGTH - 1)
    os.write(ready_output, b"1")
    os.read(start_input, 1)
    os.write(result_output, ctypes.string_at(address + MAPPED_LENGTH - 1, 1))


def check_loads(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    names = [str(index) for index in range(20 if is_control else 400)]
    ready_pipe, start_pipe, result_pipe = os.pipe(), os.pipe(), os.pipe()
    for name in names:
        (cluster.mounts[1] / name).write_bytes(bytes(MAPPED_LENGTH + 4096))
    children = [start_child(use_mapping, cluster.mounts[0] / name, ready_pipe[1], start_pipe[0], result_pipe[1]) for name in names]
    writers = [os.open(cluster.mounts[1] / name, os.O_WRONLY) for name in names]
    for _ in names:
        os.read(ready_pipe[0], 1)
    cluster.run_cluster_command("isolate-mount", 0)
    with ThreadPoolExecutor(len(names)) as pool:
        assert set(pool.map(lambda writer: os.pwrite(writer, b"\2", MAPPED_LENGTH - 1), writers)) == {1}
    os.write(start_pipe[1], bytes(len(names)))
    cluster.run_cluster_command("heal")
    assert all(wait_for_exit(child, 40) == 0 for child in children)
    stale_count = os.read(result_pipe[0], len(names)).count(0)
    return stale_count > 0, f"{stale_count} of {len(names)} mappings were stale"


run_check(check_loads)
