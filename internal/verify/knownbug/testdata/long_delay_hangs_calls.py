"""With DELAY_SECONDS (default 1.4) in each direction, every kind of call must succeed. The control adds no delay."""
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import delay_support
from cluster_support import enter_network_namespace
from operator_cluster import Cluster, log_message, run_main

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", 1.4))
# The timeout of a request is 28 s and 48 round trips.
MAX_CALL_SECONDS = 2 * (28 + 96 * DELAY_SECONDS)


def prepare_calls(local_path: Path, remote_path: Path) -> dict[str, Callable[[], object]]:
    """Each call has its own directory, so none waits for the kernel's lock of another."""
    def create_file(name: str) -> Path:
        (local_path / name).mkdir()
        (local_path / name / "file").write_bytes(bytes(10000))
        return local_path / name / "file"

    paths = {name: create_file(name) for name in ("mkdir", "create", "open", "read", "stat", "write", "shared", "append", "truncate", "rename", "list")}
    descriptors = {name: os.open(paths[name], os.O_RDWR) for name in ("read", "write", "shared", "truncate")}
    descriptors["append"] = os.open(paths["append"], os.O_WRONLY | os.O_APPEND)
    os.pread(os.open(remote_path / "shared" / "file", os.O_RDONLY), 100, 0)
    return {
        "mkdir": paths["mkdir"].with_name("new").mkdir,
        "create with 1 MiB": lambda: paths["create"].with_name("new").write_bytes(os.urandom(1 << 20)),
        "open and read": (remote_path / "open" / "file").read_bytes,
        "read": lambda: os.pread(descriptors["read"], 100, 5000),
        "stat": (remote_path / "stat" / "file").stat,
        "write": lambda: os.pwrite(descriptors["write"], bytes(100), 0),
        "write beside a remote reader": lambda: os.pwrite(descriptors["shared"], bytes(100), 10000),
        "append": lambda: os.write(descriptors["append"], bytes(100)),
        "truncate": lambda: os.ftruncate(descriptors["truncate"], 10),
        "rename": lambda: paths["rename"].rename(paths["rename"].with_name("new")),
        "list": lambda: os.listdir(remote_path / "list"),
    }


def run_call(name: str, call: Callable[[], object]) -> bool:
    """Returns whether call succeeded."""
    start_time, result = time.time(), "succeeded"
    try:
        call()
    except OSError as error:
        result = f"gave {error.strerror!r}"
    log_message(f"{name} {result} after {time.time() - start_time:.0f} s")
    return result == "succeeded"


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        delay_support.start_proxies(cluster)
        cluster.create(3)
        calls = prepare_calls(cluster.start_mount(0), cluster.start_mount(1))
        for step in range(1, 11):  # A sudden delay would also cost an election.
            delay_support.current_delay_seconds = 0 if is_control else DELAY_SECONDS * step / 10
            time.sleep(0 if is_control else 4)
        with ThreadPoolExecutor(len(calls)) as pool:
            names = {pool.submit(run_call, name, call): name for name, call in calls.items()}
            waiting_names = sorted(names[future] for future in wait(names, MAX_CALL_SECONDS).not_done)
            delay_support.current_delay_seconds = 0
        failed_names = sorted(name for future, name in names.items() if not future.result())
        return bool(waiting_names or failed_names), f"failed calls: {failed_names}; still waiting after {MAX_CALL_SECONDS:.0f} s: {waiting_names}"


enter_network_namespace()
run_main(check)
