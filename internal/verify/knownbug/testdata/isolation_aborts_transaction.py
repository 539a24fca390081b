#!/usr/bin/env python3
"""Arguments: NEREID [--control]. Exits with 1 if an open transaction is aborted after its mount was cut off,
or its `nereid write` process was stopped, for 23 s."""
import fcntl, os, signal, subprocess, sys, time
from fault_cluster import Cluster, enter_namespaces

enter_namespaces()
with Cluster(mount_count=1) as cluster:
    data, failure_count = os.urandom(4 << 20), 0
    process = subprocess.Popen([cluster.binary, "write", "/command"], stdin=subprocess.PIPE, env=dict(os.environ, NEREID_CONFIG=cluster.directory + "/client.toml"))
    process.stdin.write(data)
    descriptor = os.open(cluster.mounts[0] + "/file", os.O_RDWR | os.O_CREAT)
    fcntl.ioctl(descriptor, 0x4E80)
    os.write(descriptor, data)
    time.sleep(1)
    if process.poll() is not None:
        sys.exit(2)
    if "--control" not in sys.argv:
        cluster.control_cluster("isolate-mount", 0)
        process.send_signal(signal.SIGSTOP)
    time.sleep(23)
    process.send_signal(signal.SIGCONT)
    cluster.control_cluster("heal")
    time.sleep(3)
    process.stdin.close()
    failure_count += process.wait(40) != 0
    try:
        fcntl.ioctl(descriptor, 0x4E81)
    except OSError as error:
        print("COMMIT:", error)
        failure_count += 1
    os.close(descriptor)
    print(failure_count, "of 2 transactions were aborted")
sys.exit(min(failure_count, 1))
