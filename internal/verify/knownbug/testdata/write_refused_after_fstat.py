#!/usr/bin/env python3
"""In a rootless sidecar, one thread calls fstat and then overwrites a file that another mount has extended.

Control: the other mount's write does not change the size.
"""
import mmap
import os
import time

from call_support import get_outcome
from cluster_harness import Cluster, run_check
from container_support import enter_pod, start_mount


def check_write(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    enter_pod(True)
    local, remote = start_mount(cluster, "local", True), start_mount(cluster, "remote", False)
    descriptor = os.open(local / "file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"a" * 4096)
    mapping = mmap.mmap(descriptor, 4096)
    assert mapping[0] == ord("a")
    os.pwrite(os.open(remote / "file", os.O_WRONLY), b"b" * 4096, 0 if is_control else 4096)
    outcomes = []
    for _ in range(8):
        os.fstat(descriptor)
        outcomes.append(get_outcome(os.pwrite, descriptor, b"c" * 10, 4096))
        time.sleep(0.25)
    return set(outcomes) != {"success"}, f"outcomes of pwrite after fstat, at intervals of 0.25 s: {outcomes}"


run_check(check_write, start_flags=("--nodes", "3"), timeout_seconds=60)
