"""A file that was closed on one mount is still locked for another. The control releases each lock with LOCK_UN before the close.

These are the calls of HDF5. A delay on the closing mount's connections makes its asynchronous release lose the race.
"""
import fcntl
import os
import time

import delay_support
from call_support import get_outcome
from cluster_support import enter_network_namespace
from operator_cluster import Cluster, run_main

FILE_COUNT, DELAYED_GROUP_ID, DELAY_SECONDS = 20, 4242, 0.05


def check_locks(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        delay_support.start_proxies(cluster, f"meta skgid {DELAYED_GROUP_ID}")
        cluster.create(3)
        root = cluster.start_mount(0)
        os.setgid(DELAYED_GROUP_ID)
        delayed_root = cluster.start_mount(1)
        os.setgid(0)
        time.sleep(2)
        delay_support.current_delay_seconds = DELAY_SECONDS
        outcomes = []
        for name in map(str, range(FILE_COUNT)):
            with open(root / name, "wb") as next_holder:
                with open(delayed_root / name, "r+b") as holder:
                    fcntl.flock(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    if is_control:
                        fcntl.flock(holder, fcntl.LOCK_UN)
                outcomes.append(get_outcome(fcntl.flock, next_holder, fcntl.LOCK_EX | fcntl.LOCK_NB))
        assert set(outcomes) <= {"success", "EAGAIN"}, outcomes
        return "EAGAIN" in outcomes, f"flock gave EAGAIN for {outcomes.count('EAGAIN')} of {FILE_COUNT} files whose holder had closed them"


enter_network_namespace()
run_main(check_locks)
