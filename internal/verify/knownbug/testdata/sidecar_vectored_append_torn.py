"""O_APPEND writev calls of 6,000 bytes in 600 segments are interleaved when two sidecar mounts append.

Control: the mounts run in the callers' PID namespace.
"""
import os
from pathlib import Path

from cluster_harness import Cluster, run_check, start_child, wait_for_exit
from container_support import enter_pod, start_mount

RECORD_COUNT, SEGMENT_COUNT, SEGMENT_LENGTH = 100, 600, 10
RECORD_LENGTH = SEGMENT_COUNT * SEGMENT_LENGTH


def append_records(path: Path, value: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        assert os.writev(descriptor, [bytes([value]) * SEGMENT_LENGTH for _ in range(SEGMENT_COUNT)]) == RECORD_LENGTH


def check_appends(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    enter_pod(uses_user_namespace=False)
    paths = [start_mount(cluster, f"sidecar-{index}", uses_pid_namespace=not is_control) / "log" for index in range(2)]
    paths[0].touch()
    process_ids = [start_child(append_records, path, index + 1) for index, path in enumerate(paths)]
    if any(wait_for_exit(process_id, 100) != 0 for process_id in process_ids):
        raise RuntimeError("an appender failed")
    content = paths[0].read_bytes()
    torn_count = sum(len(set(content[offset:offset + RECORD_LENGTH])) > 1 for offset in range(0, len(content), RECORD_LENGTH))
    return torn_count > 0, f"{torn_count} of {len(content) // RECORD_LENGTH} records mix the bytes of two appends"


run_check(check_appends, mount_count=0)
