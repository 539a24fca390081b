#!/usr/bin/env python3
"""A process opens a log with open(O_WRONLY) and fdopen(descriptor, "a"), which sets O_APPEND with fcntl. The log also has a reader.

It writes one line 3 s into a 5 s cut-off of its mount, and gets no signal. Expected (S3, S17): the write waits and succeeds.
With --control, O_APPEND is passed to open.
"""
import ctypes
import os
import threading
import time

from cluster_harness import Cluster, libc, run_check

libc.fdopen.restype = ctypes.c_void_p


def check_append(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    path = cluster.mounts[0] / "log"
    path.write_bytes(b"first\n")
    os.open(path, os.O_RDONLY)
    stream = ctypes.c_void_p(libc.fdopen(os.open(path, os.O_WRONLY | (os.O_APPEND if is_control else 0)), b"a"))
    libc.fputs(b"second\n", stream)
    assert libc.fflush(stream) == 0
    cluster.run_cluster_command("isolate-mount", 0)
    timer = threading.Timer(5, cluster.run_cluster_command, ["heal"])
    timer.start()
    time.sleep(3)
    libc.fputs(b"third\n", stream)
    result = "success" if libc.fflush(stream) == 0 else os.strerror(ctypes.get_errno())
    timer.join()
    libc.fputs(b"fourth\n", stream)
    close_result = libc.fclose(stream)
    actual = (cluster.mounts[1] / "log").read_bytes()
    return actual != b"first\nsecond\nthird\nfourth\n", f"fflush: {result}; fclose: {close_result}; the log has {actual}"


run_check(check_append)
