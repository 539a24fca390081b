"""A pread gives EPERM instead of ENOTCONN if its mount is killed while the read gate is closed. With --control, the mount gets SIGTERM."""
import collections
import errno
import mmap
import os
import signal
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster_harness import PAGE_SIZE, Cluster, run_check

READER_COUNT, MOUNT_COUNT = 4, 8


def read_until_error(path: Path) -> str:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        while True:
            os.pread(descriptor, 1, 0)
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def keep_gate_closed(path: Path) -> None:
    """Splices a file that may have stores, until that fails."""
    descriptor, (pipe_output, pipe_input) = os.open(path, os.O_RDWR), os.pipe()
    with mmap.mmap(descriptor, PAGE_SIZE) as mapping:
        mapping[0]
        while True:
            os.read(pipe_output, os.splice(descriptor, pipe_input, 1, 0))
            time.sleep(0.05)


def check_errors(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    for name in ("read", "spliced"):
        (cluster.mounts[0] / name).write_bytes(bytes(PAGE_SIZE))
    error_counts: collections.Counter[str] = collections.Counter()
    for index, mount in enumerate(cluster.mounts):
        with ProcessPoolExecutor(READER_COUNT + 1) as pool:
            pool.submit(keep_gate_closed, mount / "spliced")
            readers = [pool.submit(read_until_error, mount / "read") for _ in range(READER_COUNT)]
            time.sleep(2)
            os.kill(cluster.get_process_id(f"mount-{index}"), signal.SIGTERM if is_control else signal.SIGKILL)
            error_counts.update(reader.result() for reader in readers)
    return error_counts["EPERM"] + error_counts["EIO"] > 0, f"errors of pread: {dict(error_counts)}"


if __name__ == "__main__":
    run_check(check_errors, mount_count=MOUNT_COUNT)
