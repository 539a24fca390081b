"""On full disks, calls that only remove data rewrite inline extents and use the whole reserve (K32).

TRIGGER=fsck (the default) deletes the files while `nereid fsck` runs once. TRIGGER=truncate first shortens each file by 100 bytes.
The control only deletes them.
"""
import errno
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from operator_cluster import MIB, Cluster, generate_bytes, log_message, run_main, wait_until

TRIGGER = os.environ.get("TRIGGER", "fsck")
DISK_BYTES = int(os.environ.get("DISK_MIB", 128)) * MIB
FILE_BYTES, WORKER_COUNT = int(os.environ.get("FILE_BYTES", 30_000)), int(os.environ.get("WORKER_COUNT", 32))
RECOVERY_TIMEOUT_SECONDS = 180


def list_free_mebibytes(disks: list[Path]) -> list[float]:
    return [round(status.f_bavail * status.f_frsize / MIB, 1) for status in map(os.statvfs, disks)]


def fill_directory(directory: Path) -> int:
    """Writes files until the third ENOSPC, and returns their count."""
    file_count, error_count = 0, 0
    while error_count < 3:
        try:
            (directory / str(file_count)).write_bytes(generate_bytes(f"{directory.name}/{file_count}", FILE_BYTES))
            file_count += 1
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            error_count += 1
            time.sleep(1)
    return file_count


def run_in_directories(script: str, directories: list[Path]) -> int:
    """Runs script concurrently with each directory as $0, and returns the failure count."""
    processes = [subprocess.Popen(["timeout", "-s", "KILL", "60", "sh", "-c", script, path], stderr=subprocess.DEVNULL) for path in directories]
    return sum(process.wait() != 0 for process in processes)


def remove_data(cluster: Cluster, disks: list[Path], is_control: bool) -> tuple[bool, str]:
    cluster.create(len(disks))
    mount_path = cluster.start_mount(0)
    (mount_path / "retained").write_bytes(b"content")
    directories = [mount_path / str(index) for index in range(32)]
    for directory in directories:
        directory.mkdir()
    with ThreadPoolExecutor(len(directories)) as pool:
        log_message(sum(pool.map(fill_directory, directories)), "files; free MiB:", list_free_mebibytes(disks))
    if TRIGGER == "truncate" and not is_control:
        script = f'find "$0" -mindepth 2 -type f | xargs -n 50 -P {WORKER_COUNT} truncate -s -100'
        log_message("failure count of truncate:", run_in_directories(script, [mount_path]), "free MiB:", list_free_mebibytes(disks))
    fsck = cluster.start_command("fsck") if TRIGGER == "fsck" and not is_control else None
    log_message("failure count of rm:", run_in_directories('rm -r "$0"', directories), "free MiB:", list_free_mebibytes(disks))
    if fsck:
        log_message("exit status of fsck:", fsck.poll())
        fsck.terminate()
        fsck.communicate()
    has_space = wait_until(lambda: min(list_free_mebibytes(disks)) > DISK_BYTES / MIB / 10, RECOVERY_TIMEOUT_SECONDS, "", is_required=False)
    return not has_space, f"free MiB: {list_free_mebibytes(disks)}; read of another file: {cluster.read_file('retained')!r}; status: {cluster.describe_status()}"


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        disks = [cluster.directory / f"data-{index}" for index in range(3)]
        try:
            for disk in disks:
                disk.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk], check=True)
            return remove_data(cluster, disks, is_control)
        finally:
            for node in cluster.nodes:
                cluster.stop_node(node, signal.SIGKILL)
            subprocess.run(["umount", *disks])


run_main(check)
