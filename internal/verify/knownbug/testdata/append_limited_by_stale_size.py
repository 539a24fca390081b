#!/usr/bin/env python3
"""After another mount has emptied a log, an O_APPEND write far below RLIMIT_FSIZE is cut short, and the next gives EFBIG.

Control: the appender's own mount empties the log.
"""
import os
import resource

from call_support import get_outcome
from cluster_harness import Cluster, run_check

SIZE_LIMIT, RECORD_LENGTH = 100_000, 5000


def check_appends(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    local, remote = (mount / "log" for mount in cluster.mounts)
    descriptor, limits = os.open(local, os.O_WRONLY | os.O_APPEND | os.O_CREAT), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (SIZE_LIMIT, limits[1]))
    os.write(descriptor, bytes(SIZE_LIMIT - 1000))
    os.truncate(local if is_control else remote, 0)
    length = os.write(descriptor, bytes(RECORD_LENGTH))
    outcome = get_outcome(os.write, descriptor, bytes(RECORD_LENGTH))  # Python ignores SIGXFSZ.
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return length != RECORD_LENGTH, f"appends of {RECORD_LENGTH} bytes to an empty file gave {length} and {outcome}; its size is {remote.stat().st_size}"


run_check(check_appends)
