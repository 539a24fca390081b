"""A call neither succeeds nor fails while two of three nodes run for 3 ms in each 4 s, with a round trip of 1 s (T559).

The control stops both nodes permanently.
"""
import contextlib
import signal
import subprocess
import threading
import time

import delay_support
from cluster_support import enter_network_namespace
from operator_cluster import Cluster, run_main

DELAY_SECONDS, RUN_SECONDS, MAX_CALL_SECONDS = 0.5, 0.003, 60


def repeat_pauses(process: subprocess.Popen, pause_seconds: float | None, has_ended: threading.Event) -> None:
    while not has_ended.is_set():
        process.send_signal(signal.SIGSTOP)
        has_ended.wait(pause_seconds)
        process.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def check_timeout(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        delay_support.start_proxies(cluster)
        cluster.create(3)
        mount_path = cluster.start_mount(0)
        delay_support.current_delay_seconds = DELAY_SECONDS
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            (mount_path / "file").write_bytes(b"content")
        has_ended = threading.Event()
        for node, pause_seconds in zip(cluster.nodes, (4, 4.7)):
            threading.Thread(target=repeat_pauses, args=(node.process, None if is_control else pause_seconds, has_ended), daemon=True).start()

        def create_directory() -> None:
            with contextlib.suppress(OSError):
                (mount_path / "directory").mkdir()

        time.sleep(0.7)
        call, start_time = threading.Thread(target=create_directory, daemon=True), time.monotonic()
        call.start()
        call.join(MAX_CALL_SECONDS)
        is_blocked, duration = call.is_alive(), time.monotonic() - start_time
        has_ended.set()
        delay_support.current_delay_seconds = 0
        call.join(60)
        return is_blocked, f"mkdir {'is still blocked' if is_blocked else 'has returned'} after {duration:.0f} s"


enter_network_namespace()
run_main(check_timeout)
