"""Deleting many files from full disks of 32 MiB needs more than their reserve. With --control, the disks are not full."""
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import MIB, Cluster, log_message, run_main

DISK_BYTES, WORKER_COUNT, FILES_PER_WORKER = 32 * MIB, 96, 800


def delete_files(cluster, disks, is_control):
    cluster.create(len(disks))
    mount_path = cluster.start_mount(0)
    directories = [mount_path / str(index) for index in range(WORKER_COUNT)]

    def run_in_directories(script):
        with ThreadPoolExecutor(WORKER_COUNT) as pool:
            return sum(pool.map(lambda path: subprocess.run(["sh", "-c", script, path], capture_output=True).returncode != 0, directories))

    if run_in_directories(f'mkdir "$0" && cd "$0" && touch $(seq {FILES_PER_WORKER})'):
        raise OSError("a file was not created")
    for disk in [] if is_control else disks:
        status = os.statvfs(disk)
        (disk / "filler").write_bytes(bytes(max(0, status.f_bavail * status.f_frsize - DISK_BYTES // 8)))
    log_message("deleting")
    failure_count = run_in_directories('timeout -s KILL 200 rm -r "$0"')
    log_message("deleted")
    full_count = sum("the disk is full" in node.read_log() for node in cluster.nodes)
    return failure_count + full_count > 0, f"{failure_count} of {WORKER_COUNT} deletions failed, and {full_count} nodes had no space left"


def check(binary_path, is_control):
    with Cluster(binary_path) as cluster:
        disks = [cluster.directory / f"data-{index}" for index in range(3)]
        try:
            for disk in disks:
                disk.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk], check=True)
            return delete_files(cluster, disks, is_control)
        finally:
            for node in cluster.nodes:
                cluster.stop_node(node, signal.SIGKILL)
            subprocess.run(["umount", *disks])


run_main(check)
