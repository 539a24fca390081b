"""The space of deleted small files does not return while another file is overwritten at 200 KiB/s. The control omits the overwrites."""
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_support import Cluster, run_check
from operator_cluster import MIB, wait_until

DIRECTORY_COUNT, FILES_PER_DIRECTORY, FILE_BYTES = 8, 500, 100 << 10
WRITE_BYTES, WRITE_INTERVAL_SECONDS = 4096, 0.02
# Twice the documented minute.
RECLAMATION_TIMEOUT_SECONDS = 120


def write_directory(path: Path) -> None:
    path.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        (path / str(index)).write_bytes(os.urandom(FILE_BYTES))


def overwrite_repeatedly(path: Path) -> None:
    descriptor, due_time = os.open(path, os.O_WRONLY | os.O_CREAT), time.monotonic()
    while True:
        os.pwrite(descriptor, os.urandom(WRITE_BYTES), 0)
        due_time += WRITE_INTERVAL_SECONDS
        time.sleep(max(due_time - time.monotonic(), 0))


def check_reclamation(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    root = cluster.get_mount_path(0)
    directories = [root / f"directory{index}" for index in range(DIRECTORY_COUNT)]
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        list(executor.map(write_directory, directories))
        time.sleep(25)  # The idle engines flush and compact.
        if not is_control:
            threading.Thread(target=overwrite_repeatedly, args=(root / "status",), daemon=True).start()
        list(executor.map(shutil.rmtree, directories))
    deleted_mib = DIRECTORY_COUNT * FILES_PER_DIRECTORY * FILE_BYTES // MIB
    has_returned = wait_until(lambda: cluster.get_used_mib() < deleted_mib // 4, RECLAMATION_TIMEOUT_SECONDS, "the space returns", 5, is_required=False)
    return not has_returned, f"after the deletion of {deleted_mib} MiB, df shows {cluster.get_used_mib()} MiB used"


run_check(check_reclamation, "--mounts", 1)
