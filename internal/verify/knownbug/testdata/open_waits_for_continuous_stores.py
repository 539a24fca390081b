"""An open waits for over 2 s while another mount keeps storing to a mapping of 256 MiB. With --control, the stores end and are synced first."""
import mmap
import os
import random
import time

from cluster_harness import MIB, Cluster, run_check, start_child, wait_for_exit

LENGTH, STORE_SECONDS, MAX_OPEN_SECONDS = 256 * MIB, 20, 2


def store_bytes(cluster: Cluster, duration: float) -> None:
    memory, deadline = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDWR), 0), time.monotonic() + duration
    while time.monotonic() < deadline:
        memory[random.randrange(LENGTH)] = random.randrange(256)
    start_time = time.monotonic()
    memory.flush()
    print(f"the final msync took {time.monotonic() - start_time:.1f} s")


def check_open(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "file").write_bytes(bytes(LENGTH))
    mapper_id = start_child(store_bytes, cluster, 1 if is_control else STORE_SECONDS)
    if is_control:
        assert wait_for_exit(mapper_id, 120) == 0
    durations, deadline = [], time.monotonic() + STORE_SECONDS
    while time.monotonic() < deadline:
        time.sleep(1)
        start_time = time.monotonic()
        os.close(os.open(cluster.mounts[1] / "file", os.O_RDONLY))
        durations.append(time.monotonic() - start_time)
    assert is_control or wait_for_exit(mapper_id, 120) == 0
    return max(durations) > MAX_OPEN_SECONDS, f"the opens took {', '.join(f'{duration:.1f}' for duration in durations)} s"


run_check(check_open)
