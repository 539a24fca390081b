"""chmod of a log stalls its appenders while another mount polls lseek(SEEK_END). With --control, each chmod keeps the mode."""
import concurrent.futures
import os
import time
from collections.abc import Callable

from cluster_harness import Cluster, run_check

DURATION_SECONDS, SLOW_CALL_SECONDS = 10, 0.24


def count_slow_calls(call: Callable[[int], object], pause_seconds: float) -> int:
    call_count, slow_count, deadline = 0, 0, time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        call(call_count)
        call_count += 1
        slow_count += time.monotonic() - start_time >= SLOW_CALL_SECONDS
        time.sleep(pause_seconds)
    return slow_count


def check_appends(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    path = cluster.mounts[1] / "log"
    first, second = (os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644) for _ in range(2))
    follower = os.open(cluster.mounts[0] / "log", os.O_RDWR | os.O_APPEND)
    calls = [
        (lambda _: os.write(first, b"a" * 100), 0.002),
        (lambda _: os.write(second, b"b" * 100), 0.002),
        (lambda _: os.lseek(follower, 0, os.SEEK_END), 0.005),
        (lambda index: os.chmod(path, 0o644 if is_control or index % 2 else 0o664), 0.05),
    ]
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
        slow_count = sum(list(executor.map(lambda arguments: count_slow_calls(*arguments), calls))[:2])
    return slow_count >= 5, f"{slow_count} appends took at least {SLOW_CALL_SECONDS} s"


run_check(check_appends, timeout_seconds=60)
