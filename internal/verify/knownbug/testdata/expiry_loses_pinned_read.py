"""An io_uring read into a shared mapping loses its bytes across an expiry, and msync succeeds. With --control, nothing expires.

TRIGGER=stop stops the mount of the mapping, and TRIGGER=outage all nodes. Another mount serves the read, and is stopped meanwhile.
"""
import ctypes
import mmap
import os
import signal
import struct
import time

from call_support import get_outcome, libc, map_shared, sync_mapping
from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OP_READ, IORING_ENTER_GETEVENTS, IORING_OFF_SQES = 22, 1, 0x10000000
MSYNC_FAILED_STATUS = 3
TRIGGER = os.environ.get("TRIGGER", "stop")


def read_with_ring(descriptor: int, address: int, length: int) -> int:
    """Reads from offset 0, and returns the byte count or a negative errno."""
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(SYS_IO_URING_SETUP, 1, parameters)
    assert ring >= 0, "io_uring_setup failed"
    (tail_offset,), (completion_offset,) = struct.unpack_from("I", parameters, 44), struct.unpack_from("I", parameters, 100)
    queues, entries = mmap.mmap(ring, completion_offset + 16), mmap.mmap(ring, 64, offset=IORING_OFF_SQES)
    struct.pack_into("BBHiQQI", entries, 0, IORING_OP_READ, 0, 0, descriptor, 0, address, length)
    struct.pack_into("I", queues, tail_offset, 1)
    assert libc.syscall(SYS_IO_URING_ENTER, ring, 1, 1, IORING_ENTER_GETEVENTS, None, None) == 1
    return struct.unpack_from("i", queues, completion_offset + 8)[0]


def check_read(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "input").write_bytes(b"r" * PAGE_SIZE)
    (cluster.mounts[0] / "file").write_bytes(bytes(PAGE_SIZE))
    source_id, (ready_descriptor, signal_descriptor) = cluster.get_process_id("mount-0"), os.pipe()

    def read_into_mapping() -> None:
        address = map_shared(os.open(cluster.mounts[1] / "file", os.O_RDWR), PAGE_SIZE)
        descriptor = os.open(cluster.mounts[0] / "input", os.O_RDONLY | os.O_DIRECT)
        assert ctypes.string_at(address, 1) == b"\0"
        os.kill(source_id, signal.SIGSTOP)
        os.write(signal_descriptor, b"x")
        assert read_with_ring(descriptor, address, PAGE_SIZE) == PAGE_SIZE
        if get_outcome(sync_mapping, address, PAGE_SIZE) == "EIO":
            os._exit(MSYNC_FAILED_STATUS)

    reader_id = start_child(read_into_mapping)
    os.read(ready_descriptor, 1)
    time.sleep(0.5)
    members = ["mount-1"] if TRIGGER == "stop" else [path.name for path in cluster.directory.glob("pid/node-*")]
    stopped_ids = [] if is_control else [cluster.get_process_id(member) for member in members]
    for process_id in stopped_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(3)
    for process_id in [*stopped_ids, source_id]:
        os.kill(process_id, signal.SIGCONT)
    exit_status = wait_for_exit(reader_id, 60)
    if exit_status == MSYNC_FAILED_STATUS:
        return is_control, "msync gave EIO"
    assert exit_status == 0, f"the reader's exit status is {exit_status}"
    missing_count = PAGE_SIZE - (cluster.mounts[0] / "file").read_bytes().count(b"r")
    return missing_count > 0, f"the read and msync succeeded, and the file lacks {missing_count} of {PAGE_SIZE} bytes"


run_check(check_read, timeout_seconds=90)
