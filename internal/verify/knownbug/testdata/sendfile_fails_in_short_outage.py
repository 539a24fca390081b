#!/usr/bin/env python3
"""One process reads a file with sendfile at its end, as a follower does, and another extends it with fallocate, while their mount is cut off for 3 s, three times.

Expected (S3): every sendfile waits and succeeds. With --control, there is no outage.
MODE in the environment selects other changes: append, pwrite or none.
"""
import mmap
import os
import time

from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

CHANGES = os.environ.get("MODE", "fallocate").split(",")


def check_reads(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    stop_flag, (read_end, write_end) = mmap.mmap(-1, 1), os.pipe()

    def extend_file(path: str, change: str) -> None:
        descriptor, size = os.open(path, os.O_WRONLY | (os.O_APPEND if change == "append" else 0)), PAGE_SIZE
        while not stop_flag[0] and change != "none":
            size += 10
            if change == "fallocate":
                os.posix_fallocate(descriptor, 0, size)
            else:
                os.pwrite(descriptor, b"x" * 10, size - 10)

    def follow_file(path: str, change: str) -> None:
        descriptor, sink, offset = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY), 0
        while not stop_flag[0]:
            start_time = time.monotonic()
            try:
                offset += os.sendfile(sink, descriptor, offset, 1 << 20)
            except OSError as error:
                os.write(write_end, f"{change}: {error.strerror} after {time.monotonic() - start_time:.2f} s\n".encode())
            time.sleep(0.05)

    process_ids = []
    for index, change in enumerate(CHANGES * 3):
        path = cluster.mounts[0] / f"file{index}"
        path.write_bytes(b"o" * PAGE_SIZE)
        process_ids += [start_child(extend_file, path, change), start_child(follow_file, path, change)]
    for _ in range(3):
        time.sleep(2)
        if not is_control:
            cluster.run_cluster_command("isolate-mount", 0)
            time.sleep(3)
            cluster.run_cluster_command("heal")
    time.sleep(2)
    stop_flag[0] = 1
    statuses = [wait_for_exit(process_id, 30) for process_id in process_ids]
    os.close(write_end)
    failures = os.read(read_end, 65536).decode().splitlines()
    return bool(failures), f"{len(failures)} sendfile calls failed: {failures[:8]} {statuses}"


run_check(check_reads, mount_count=1, timeout_seconds=90)
