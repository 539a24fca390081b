#!/usr/bin/env python3
"""Arguments: NEREID [--control]. Exits with 1 if a snapshot read fails on a healthy cluster after a 40 s loss of the majority."""
import os, signal, subprocess, sys, time
from fault_cluster import Cluster, enter_namespaces

def write_file(path, content, offset=0):
    with open(path, "wb", buffering=0) as file:
        file.seek(offset)
        file.write(content)

enter_namespaces()
with Cluster(mount_count=1) as cluster:
    data, copies, failure_count = bytes(64 << 20) + os.urandom(1 << 20), [], 0
    for index in range(20):
        os.mkdir(f"{cluster.mounts[0]}/{index}")
        write_file(f"{cluster.mounts[0]}/{index}/source", data[64 << 20:], 64 << 20)
        pipe_path = f"{cluster.directory}/pipe{index}"
        os.mkfifo(pipe_path)
        process = subprocess.Popen(["timeout", "150", cluster.binary, "cp", f"nereid:/{index}/source", pipe_path], env=dict(os.environ, NEREID_CONFIG=cluster.directory + "/client.toml"))
        pipe = open(pipe_path, "rb")
        if pipe.read(100) != data[:100]:
            sys.exit(2)
        copies.append((process, pipe))
    time.sleep(3)
    for index in range(20):
        write_file(f"{cluster.mounts[0]}/{index}/source", b"new content")
    time.sleep(3)
    process_ids = [] if "--control" in sys.argv else [int(open(f"{cluster.directory}/pid/node-{index}").read()) for index in (0, 1)]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    time.sleep(40)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)
    time.sleep(12)
    print("status --check:", cluster.run_command("status", "--check").returncode)
    for process, pipe in copies:
        failure_count += pipe.read() != data[100:]
        process.wait()
    print(failure_count, "of 20 copies failed")
sys.exit(min(failure_count, 1))
