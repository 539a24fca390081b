#!/usr/bin/env python3
"""Low-priority jobs that have read the last page of a mapped file keep the old size in use on a cut-off mount.

In the control, the same jobs use pread instead of the mapping.
Environment: JOB_COUNT (8), NICE (19), BUSY_COUNT (2), ISOLATE (1; with 0, it only prints the latencies of the appends).
"""
import mmap
import os
import signal
import threading
import time

from cluster_harness import run_check, start_child

JOB_COUNT, NICE, BUSY_COUNT, ISOLATE = (int(os.environ.get(name, default)) for name, default in (("JOB_COUNT", 8), ("NICE", 19), ("BUSY_COUNT", 2), ("ISOLATE", 1)))
# The cluster never shares a processor with the jobs.
*CLUSTER_CPUS, JOB_CPU = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, CLUSTER_CPUS)


def run_busy_loop(nice):
    os.sched_setaffinity(0, [JOB_CPU])
    os.nice(nice)
    while True:
        pass


def run_job(path, is_control, ready_descriptor):
    descriptor = os.open(path, os.O_RDONLY)
    content = os.pread(descriptor, 100, 0) if is_control else mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    os.write(ready_descriptor, content[:1])
    run_busy_loop(NICE)


def check_size(cluster, is_control):
    results = []
    for round_index in range(4):
        writer_path, reader_path = (mount / f"log{round_index}" for mount in cluster.mounts)
        writer = os.open(writer_path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        os.write(writer, b"a" * 100)
        reader, (pipe_output, pipe_input), process_ids = os.open(reader_path, os.O_RDONLY), os.pipe(), []
        for _ in range(JOB_COUNT):
            process_ids.append(start_child(run_job, reader_path, is_control, pipe_input))
            os.read(pipe_output, 1)
        process_ids += [start_child(run_busy_loop, 0) for _ in range(BUSY_COUNT)]
        time.sleep(1)
        if ISOLATE:
            cluster.run_cluster_command("isolate-mount", 1)
        start_time = time.monotonic()
        os.write(writer, b"b" * 100)
        duration = time.monotonic() - start_time
        healer = threading.Timer(1, cluster.run_cluster_command, ["heal"])
        healer.start()
        results.append((round(duration, 3), os.sendfile(pipe_input, reader, 100, 100)))
        healer.join()
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        for process_id in process_ids:
            os.waitpid(process_id, 0)
        os.close(reader)
    return any(count != 100 for _, count in results), f"(seconds of the append, count of the later sendfile of its 100 bytes): {results}"


run_check(check_size)
