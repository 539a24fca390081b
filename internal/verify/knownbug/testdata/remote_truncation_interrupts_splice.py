"""Another mount truncates a file while this one appends to it and splices it, and a splice gives EINTR. The control omits the truncations."""
import collections
import ctypes
import errno
import os
import random
import time
from pathlib import Path

from cluster_harness import MIB, Cluster, libc, run_check, start_child

LOAD_SECONDS = 40


def truncate_repeatedly(path: Path) -> None:
    while True:
        os.truncate(path, max(1, path.stat().st_size - random.randrange(1, 100)))
        time.sleep(0.02)


def append_repeatedly(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwritev(descriptor, [b"record"], 0, os.RWF_APPEND)


def check_splices(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    local_path, remote_path = (root / "file" for root in cluster.mounts)
    local_path.write_bytes(bytes(1000))
    start_child(append_repeatedly, local_path)
    if not is_control:
        start_child(truncate_repeatedly, remote_path)
    # os.sendfile would repeat a call that gives EINTR.
    source, sink = os.open(local_path, os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    outcomes, deadline = collections.Counter(), time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline and outcomes.keys() <= {"success"}:
        is_failed = libc.sendfile(sink, source, ctypes.byref(ctypes.c_long(0)), ctypes.c_size_t(MIB)) < 0
        outcomes[errno.errorcode[ctypes.get_errno()] if is_failed else "success"] += 1
    return not outcomes.keys() <= {"success"}, f"outcomes of sendfile: {dict(outcomes)}"


run_check(check_splices)
