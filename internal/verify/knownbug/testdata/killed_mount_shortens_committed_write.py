"""A write of several requests returns a short count, although all of it was committed, if its mount is killed between them.

With --control, the mount gets SIGTERM.
"""
import os
import select
import signal
from pathlib import Path

from cluster_harness import Cluster, run_check, start_child

REQUEST_LENGTH, WRITE_LENGTH = 32 << 20, 224 << 20


def count_read_bytes(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/io").read_text().split()[1])


def write_file(path: Path, result_descriptor: int) -> None:
    try:
        count = os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b"w" * WRITE_LENGTH)
    except OSError:
        count = -1
    os.write(result_descriptor, str(count).encode())


def check_write(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    process_id = cluster.get_process_id("mount-1")
    read_end, write_end = os.pipe()
    initial_count = count_read_bytes(process_id)
    start_child(write_file, cluster.mounts[1] / "file", write_end)
    while count_read_bytes(process_id) - initial_count < 2 * REQUEST_LENGTH and not select.select([read_end], [], [], 0.001)[0]:
        pass
    os.kill(process_id, signal.SIGTERM if is_control else signal.SIGKILL)
    count, size = int(os.read(read_end, 32)), (cluster.mounts[0] / "file").stat().st_size
    return count >= 0 and count != size, f"a write of {WRITE_LENGTH} bytes returned {count}, and the file has {size}"


run_check(check_write, timeout_seconds=120)
