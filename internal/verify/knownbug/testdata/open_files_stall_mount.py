"""Up to 48,000 idle open files stall the other calls of their mount, and not those of a second mount. The control closes each file at once."""
import ctypes
import multiprocessing
import os
import signal
import time
from pathlib import Path

from call_support import get_outcome
from cluster_harness import start_child
from cluster_support import Cluster, run_check

PROCESS_COUNT, FILES_PER_PROCESS, CONCURRENT_PROCESS_COUNT = 48, 1000, 12
LOAD_SECONDS, IDLE_SECONDS, STALL_SECONDS = 120, 30, 10
open_counts = multiprocessing.RawArray("q", PROCESS_COUNT)


def open_files(root: Path, process_index: int, keeps_files: bool) -> None:
    for index in range(FILES_PER_PROCESS):
        descriptor = os.open(root / str(process_index) / str(index), os.O_RDONLY)
        if not keeps_files:
            os.close(descriptor)
        open_counts[process_index] += 1
    signal.pause()


def repeat_calls(path: Path, start_time: ctypes.c_double) -> None:
    while True:
        start_time.value = time.monotonic()
        get_outcome(path.write_bytes, bytes(300))
        get_outcome(path.read_bytes)
        get_outcome(path.unlink)
        time.sleep(0.1)


def check_stall(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    source_directory = cluster.directory / "source"
    source_directory.mkdir()
    for index in range(FILES_PER_PROCESS):
        (source_directory / str(index)).touch()
    for process_index in range(PROCESS_COUNT):
        cluster.run_checked_command("cp", "-r", source_directory, f"nereid:/{process_index}")
    start_times = [multiprocessing.RawValue("d", time.monotonic()) for _ in range(2)]
    for index, start_time in enumerate(start_times):
        start_child(repeat_calls, cluster.get_mount_path(index) / f"probe-{index}", start_time)
    max_durations, deadline, process_count = [0.0, 0.0], time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline and max_durations[0] <= STALL_SECONDS:
        if process_count < min(PROCESS_COUNT, sum(open_counts) // FILES_PER_PROCESS + CONCURRENT_PROCESS_COUNT):
            start_child(open_files, cluster.get_mount_path(0), process_count, not is_control)
            process_count += 1
        if sum(open_counts) == PROCESS_COUNT * FILES_PER_PROCESS:
            deadline = min(deadline, time.monotonic() + IDLE_SECONDS)
        time.sleep(0.1)
        max_durations = [max(duration, time.monotonic() - start_time.value) for duration, start_time in zip(max_durations, start_times)]
    cluster.run_cluster_command("kill-mount", 0)
    return max_durations[0] > max(STALL_SECONDS, 4 * max_durations[1]), (
        f"after {sum(open_counts)} opens, three calls took up to {max_durations[0]:.1f} s on that mount, and {max_durations[1]:.1f} s on the second")


run_check(check_stall, "--mounts", 2)
