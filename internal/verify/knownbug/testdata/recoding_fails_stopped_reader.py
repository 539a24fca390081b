#!/usr/bin/env python3
"""Arguments: NEREID [--control]. Exits with 1 if `cp` of an unchanged file fails after it was stopped for 45 s during a recoding."""
import os, signal, subprocess, sys, time
from fault_cluster import Cluster, enter_namespaces

enter_namespaces()
with Cluster(node_count=6, mount_count=1) as cluster:
    data, pipe_path = os.urandom(1 << 20) * 64, cluster.directory + "/pipe"
    cluster.control_cluster("kill-node", 5)
    with open(cluster.mounts[0] + "/source", "wb") as file:
        file.write(data)
    os.mkfifo(pipe_path)
    process = subprocess.Popen([cluster.binary, "cp", "nereid:/source", pipe_path], env=dict(os.environ, NEREID_CONFIG=cluster.directory + "/client.toml"))
    pipe = open(pipe_path, "rb")
    if pipe.read(100) != data[:100]:
        sys.exit(2)
    if "--control" not in sys.argv:
        process.send_signal(signal.SIGSTOP)
    cluster.control_cluster("start-node", 5)
    time.sleep(45)
    process.send_signal(signal.SIGCONT)
    print(cluster.run_command("info", "/source").stdout[:600])
    has_failed = pipe.read() != data[100:]
    print("exit status of cp:", process.wait(40))
sys.exit(int(has_failed))
