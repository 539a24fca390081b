#!/usr/bin/env python3
"""T94: on a mount without fusectl, mmap of a dirty file hangs while its process has as many asynchronous writes as the mount has slots.

Usage: mmap_hangs_without_fusectl.py NEREID_BINARY [--control]. The control has fewer writes than slots.
"""
import ctypes
import mmap
import os
from pathlib import Path

from call_support import SYS_IO_GETEVENTS, SYS_IO_SETUP, SYS_IO_SUBMIT, encode_aio_write, libc, map_shared
from cluster_harness import MNT_FORCE, PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit
from container_support import check_result, enter_pod, start_mount

SYS_IO_URING_SETUP, IORING_OFF_SQES = 425, 0x10000000
ROUND_COUNT, TIMEOUT_SECONDS = 20, 40


def map_during_writes(mount_point: Path, write_count: int) -> None:
    # The mount reads the entries of each ring, for which it needs the mmap_lock of this process.
    ring = libc.syscall(SYS_IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    assert ring >= 0
    libc.mmap(None, PAGE_SIZE, mmap.PROT_READ, mmap.MAP_SHARED, ring, IORING_OFF_SQES)
    written, mapped = os.open(mount_point / "written", os.O_WRONLY | os.O_DIRECT), os.open(mount_point / "mapped", os.O_RDWR)
    data, context, count = ctypes.create_string_buffer(1), ctypes.c_ulong(0), ctypes.c_long(write_count)
    requests = [encode_aio_write(written, ctypes.addressof(data), 1, offset) for offset in range(write_count)]
    assert libc.syscall(SYS_IO_SETUP, count, ctypes.byref(context)) == 0
    ctypes.memset(map_shared(mapped, PAGE_SIZE), 1, 1)
    assert libc.syscall(SYS_IO_SUBMIT, context, count, (ctypes.c_void_p * write_count)(*map(ctypes.addressof, requests))) == write_count
    map_shared(mapped, PAGE_SIZE)
    assert libc.syscall(SYS_IO_GETEVENTS, context, count, count, ctypes.create_string_buffer(32 * write_count), None) == write_count


def check_mmap(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    # As in an unprivileged container, fusectl is neither visible nor mountable.
    enter_pod(uses_user_namespace=True)
    check_result(libc.mount(b"tmpfs", b"/sys/fs/fuse/connections", b"tmpfs", 0, None), "mount")
    mount_point = start_mount(cluster, "volume", uses_pid_namespace=False)
    for name in ("written", "mapped"):
        (mount_point / name).write_bytes(bytes(PAGE_SIZE))
    for round_index in range(ROUND_COUNT):
        exit_status = wait_for_exit(start_child(map_during_writes, mount_point, 100 if is_control else 128), TIMEOUT_SECONDS)
        if exit_status is None:
            libc.umount2(bytes(mount_point), MNT_FORCE)
            return True, f"round {round_index} did not end within {TIMEOUT_SECONDS} s"
        assert exit_status == 0
    return False, f"{ROUND_COUNT} rounds ended"


run_check(check_mmap, mount_count=1)
