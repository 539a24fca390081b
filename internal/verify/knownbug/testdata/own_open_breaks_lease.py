#!/usr/bin/env python3
"""The only user of a file gets SIGIO at its unlock, if it has a write lease (F_SETLEASE) and a dirty page.

The control takes no lease.
"""
import ctypes
import fcntl
import os
import signal

from call_support import map_shared
from cluster_harness import Cluster, run_check

FILE_SIZE = 10000


def check_lease(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"o" * FILE_SIZE)
    signal_numbers = []

    def release_lease(signal_number: int, _frame: object) -> None:
        signal_numbers.append(signal_number)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)

    signal.signal(signal.SIGIO, release_lease)
    if not is_control:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    ctypes.memset(map_shared(descriptor, FILE_SIZE), 1, 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return bool(signal_numbers), f"{len(signal_numbers)} SIGIO"


run_check(check_lease, mount_count=1)
