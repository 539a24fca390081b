"""A process stores zeros to each record that sendfile has just returned, while its mount is repeatedly paused. With --control, it is not."""
import ctypes
import os
import random
import signal
import time

from call_support import map_shared
from cluster_harness import Cluster, run_check, start_child, wait_for_exit

RECORD_LENGTH, MAPPING_LENGTH, DURATION_SECONDS = 32, 1 << 24, 90


def check_stores(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    deadline, process_id = time.monotonic() + DURATION_SECONDS, cluster.get_process_id("mount-0")
    (cluster.mounts[0] / "file").touch()

    def append_records() -> None:
        producer = os.open(cluster.mounts[1] / "file", os.O_WRONLY | os.O_APPEND)
        while time.monotonic() < deadline:
            os.write(producer, b"r" * RECORD_LENGTH)

    def pause_mount() -> None:
        generator = random.Random(1)
        while not is_control and time.monotonic() < deadline:
            time.sleep(generator.uniform(0.02, 0.25))
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(generator.uniform(1.2, 1.8))
            os.kill(process_id, signal.SIGCONT)

    child_ids = [start_child(append_records), start_child(pause_mount)]
    descriptor, sink = os.open(cluster.mounts[0] / "file", os.O_RDWR), os.open(os.devnull, os.O_WRONLY)
    address, offset = map_shared(descriptor, MAPPING_LENGTH), 0
    while time.monotonic() < deadline and offset < MAPPING_LENGTH:
        try:
            length = os.sendfile(sink, descriptor, offset, RECORD_LENGTH)
        except OSError:  # N36
            continue
        ctypes.memset(address + offset, 0, length)
        offset += length
    assert [wait_for_exit(child_id, 60) for child_id in child_ids] == [0, 0]
    os.fsync(descriptor)
    lost_byte_count = (cluster.mounts[1] / "file").read_bytes()[:offset].count(b"r")
    return lost_byte_count > 0, f"the stores to {lost_byte_count} of {offset} bytes were lost"


run_check(check_stores, timeout_seconds=240)
