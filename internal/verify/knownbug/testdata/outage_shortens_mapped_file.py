"""Mount 1 appends nonzero bytes to files whose last acknowledged byte mount 0 stores to, through a mapping.

Outages of 2 s must cause no SIGBUS, and no zeros in a mapping or a splice. --control omits the outages.
With USES_SIDECAR=1, the callers are outside the PID namespace of mount 0.
"""
import ctypes
import mmap
import os
import signal
import time
from pathlib import Path

from call_support import map_shared
from cluster_harness import MIB, Cluster, run_check, start_child, wait_for_exit
from container_support import enter_pod, start_mount

RECORD, FILE_COUNT, OUTAGE_COUNT = b"x" * int(os.environ.get("RECORD_LENGTH", 3000)), 12, 10
is_stopped, sigbus_count, zero_load_count, zero_splice_count, short_splice_count = (ctypes.c_long.from_buffer(mmap.mmap(-1, 8)) for _ in range(5))


def append_records(path: Path, acknowledged_size: ctypes.c_long) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not is_stopped.value:
        acknowledged_size.value += os.write(descriptor, RECORD)
        time.sleep(0.01)


def use_mapping(path: Path, acknowledged_size: ctypes.c_long) -> None:
    address = map_shared(os.open(path, os.O_RDWR), 1024 * MIB)
    while not is_stopped.value:
        last_byte = ctypes.c_ubyte.from_address(address + acknowledged_size.value - 1)
        if last_byte.value == 0:
            zero_load_count.value += 1
        if "OMITS_STORES" not in os.environ:
            last_byte.value = ord("y")
        time.sleep(0.003)


def supervise_mapping(path: Path, acknowledged_size: ctypes.c_long) -> None:
    while not is_stopped.value:
        exit_status = os.waitstatus_to_exitcode(os.waitpid(start_child(use_mapping, path, acknowledged_size), 0)[1])
        if exit_status == -signal.SIGBUS:
            sigbus_count.value += 1


def splice_last_page(path: Path, acknowledged_size: ctypes.c_long) -> None:
    descriptor, (read_end, write_end) = os.open(path, os.O_RDONLY), os.pipe()
    while not is_stopped.value:
        offset = acknowledged_size.value - 1
        data = os.read(read_end, os.sendfile(write_end, descriptor, offset, 4096 - offset % 4096))
        if not data:
            short_splice_count.value += 1
        elif 0 in data:
            zero_splice_count.value += 1
        time.sleep(0.005)


def check_outages(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    mounts, child_ids = cluster.mounts, []
    if "USES_SIDECAR" in os.environ:
        enter_pod(False)
        mounts = [start_mount(cluster, "sidecar", True), start_mount(cluster, "host", False)]
    for name in map(str, range(FILE_COUNT)):
        acknowledged_size = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
        acknowledged_size.value = (mounts[1] / name).write_bytes(RECORD)
        for function, mount in ((append_records, mounts[1]), (supervise_mapping, mounts[0]), (splice_last_page, mounts[0])):
            child_ids.append(start_child(function, mount / name, acknowledged_size))
    for verb in ("pause-node", "resume-node") * OUTAGE_COUNT:
        time.sleep(2)
        for node_index in () if is_control else (0, 1):
            cluster.run_cluster_command(verb, node_index)
    time.sleep(2)
    is_stopped.value = 1
    assert all(wait_for_exit(child_id, 60) == 0 for child_id in child_ids)
    counts = {"SIGBUS": sigbus_count.value, "loads of zero": zero_load_count.value,
              "splices with zeros": zero_splice_count.value, "short splices": short_splice_count.value}
    failure_count = sum(path.read_text().count("request failed") for path in (*cluster.directory.glob("log/mount-*"), *cluster.work_directory.glob("*/mount.log")))
    return any(counts.values()), f"{counts}, {failure_count} failed requests in the logs"


run_check(check_outages)
