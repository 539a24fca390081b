"""A healthy mount appends to files that a mount with a delay of 1.2 s polls with sendfile. The control adds no delay."""
import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import delay_support
from cluster_support import enter_network_namespace
from operator_cluster import Cluster, run_main

FILE_COUNT, READER_GROUP_ID = 48, 4242
stop_event = threading.Event()


def count_failed_appends(path: Path) -> int:
    error_count, generator = 0, random.Random(int(path.name))
    with path.open("ab", buffering=0) as output:
        while not stop_event.wait(generator.random() * (0.2, 1)[int(path.name) % 2]):
            try:
                output.write(b"x" * 8)
            except OSError:
                error_count += 1
    return error_count


def poll_file(path: Path) -> None:
    with path.open("rb") as source, open(os.devnull, "wb") as sink:
        while not stop_event.wait(0.005):
            with contextlib.suppress(OSError):
                os.sendfile(sink.fileno(), source.fileno(), 0, 1 << 20)


def check_appends(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster, ThreadPoolExecutor(2 * FILE_COUNT) as pool:
        delay_support.start_proxies(cluster, f"meta skgid {READER_GROUP_ID}")
        cluster.create(3)
        writer_path = cluster.start_mount(0)
        os.setgid(READER_GROUP_ID)
        reader_path = cluster.start_mount(1)
        os.setgid(0)
        names = [str(index) for index in range(FILE_COUNT)]
        for name in names:
            (writer_path / name).touch()
            pool.submit(poll_file, reader_path / name)
        error_counts = pool.map(count_failed_appends, [writer_path / name for name in names])
        for delay_seconds, duration_seconds in ((0, 3), (0.4, 5), (0.7, 5), (1, 5), (1.2, 35), (0, 4)):
            delay_support.current_delay_seconds = 0 if is_control else delay_seconds
            time.sleep(duration_seconds)
        stop_event.set()
        error_count = sum(error_counts)
        return error_count > 0, f"{error_count} appends failed"


enter_network_namespace()
run_main(check_appends)
