#!/usr/bin/env python3
"""Eight processes each alternate between a store to a shared mapping and an ftruncate that extends their own file.

Meanwhile their mount is cut off for 2.5 s, three times. Expected (S3): every ftruncate waits and succeeds. With --control, no file is mapped.
With MODE=node in the environment, one node of three is paused instead.
"""
import mmap
import os
import time

from cluster_harness import PAGE_SIZE, Cluster, run_check, start_child, wait_for_exit

OUTAGE_SECONDS = 2.5


def check_truncation(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    stop_flag, (read_end, write_end) = mmap.mmap(-1, 1), os.pipe()

    def extend_file(index: int) -> None:
        descriptor, size = os.open(cluster.mounts[0] / f"file{index}", os.O_RDWR | os.O_CREAT), PAGE_SIZE
        os.ftruncate(descriptor, size)
        memory = bytearray(PAGE_SIZE) if is_control else mmap.mmap(descriptor, PAGE_SIZE)
        while not stop_flag[0]:
            size += PAGE_SIZE
            memory[0:8] = size.to_bytes(8, "little")
            start_time = time.monotonic()
            try:
                os.ftruncate(descriptor, size)
            except OSError as error:
                os.write(write_end, f"{error.strerror} after {time.monotonic() - start_time:.2f} s\n".encode())

    process_ids = [start_child(extend_file, index) for index in range(8)]
    pauses_node = os.environ.get("MODE") == "node"
    for index in range(3):
        time.sleep(2)
        cluster.run_cluster_command(*(("pause-node", index) if pauses_node else ("isolate-mount", 0)))
        time.sleep(OUTAGE_SECONDS)
        cluster.run_cluster_command(*(("resume-node", index) if pauses_node else ("heal",)))
    stop_flag[0] = 1
    statuses = [wait_for_exit(process_id, 30) for process_id in process_ids]
    assert set(statuses) == {0}, f"the processes exited with {statuses}"
    os.close(write_end)
    failures = os.read(read_end, 65536).decode().splitlines()
    return bool(failures), f"{len(failures)} ftruncate calls failed in 3 outages: {failures[:4]}"


run_check(check_truncation, mount_count=1, timeout_seconds=90)
