"""A mapping on a mount whose process is stopped shows old bytes after another mount's write has returned. With --control, it is not stopped.

DIRTY_PAGE_COUNT pages have stores.
"""
import mmap
import os
import signal
import time

from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

DIRTY_PAGE_COUNT = int(os.environ.get("DIRTY_PAGE_COUNT", 0))
LENGTH = (2 * DIRTY_PAGE_COUNT + 1) * PAGE_SIZE
OFFSET = LENGTH * 7 // 10


def resume_later(process_id: int, start_descriptor: int) -> None:
    os.read(start_descriptor, 1)
    time.sleep(10)
    os.kill(process_id, signal.SIGCONT)


def check_mapping(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    process_id = cluster.get_process_id("mount-1")
    start_descriptor, signal_descriptor = os.pipe()
    resumer_id = start_child(resume_later, process_id, start_descriptor)  # The load waits for the mount.
    (cluster.mounts[0] / "file").write_bytes(b"a" * LENGTH)
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDWR if DIRTY_PAGE_COUNT else os.O_RDONLY)
    memory = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ | (mmap.PROT_WRITE if DIRTY_PAGE_COUNT else 0))
    assert memory[:] == b"a" * LENGTH
    for offset in range(PAGE_SIZE, LENGTH, 2 * PAGE_SIZE):
        memory[offset] = ord("s")
    if not is_control:
        os.kill(process_id, signal.SIGSTOP)
    os.pwrite(os.open(cluster.mounts[0] / "file", os.O_WRONLY), b"b", OFFSET)
    os.write(signal_descriptor, b"x")
    actual = memory[OFFSET:OFFSET + 1]
    wait_for_exit(resumer_id, 30)
    return actual != b"b", f"after the write of b'b', the mapping shows {actual!r}"


run_check(check_mapping, timeout_seconds=60)
