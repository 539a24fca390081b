"""With DELAY_SECONDS (default 0.3) in each direction, one mount writes a file and another opens and reads it. The control adds no delay."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import delay_support
from cluster_support import enter_network_namespace
from operator_cluster import Cluster, log_message, run_main

DELAY_SECONDS, OVERLOAD_SECONDS = float(os.environ.get("DELAY_SECONDS", 0.3)), 50


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        delay_support.start_proxies(cluster)
        cluster.create(3)
        mount_path = cluster.start_mount(0)
        remote_path = cluster.start_mount(1)
        descriptors = [os.open(mount_path / str(index), os.O_RDWR | os.O_CREAT) for index in range(4)]
        time.sleep(3)
        delay_support.current_delay_seconds = 0 if is_control else DELAY_SECONDS
        deadline = time.time() + OVERLOAD_SECONDS

        def count_errors(index: int) -> int:
            results, error_count = [], 0
            while time.time() < deadline:
                for name, call in (("write", lambda: os.pwrite(descriptors[index], bytes(100), 0)), ("read", (remote_path / str(index)).read_bytes)):
                    start_time = time.time()
                    try:
                        call()
                        if time.time() - start_time > 0.5:
                            results.append(f"{name}:{time.time() - start_time:.1f}")
                    except OSError as error:
                        error_count += 1
                        results.append(f"{name}:{time.time() - start_time:.1f}:{error}")
                time.sleep(0.1)
            log_message(*results)
            return error_count

        with ThreadPoolExecutor(4) as pool:
            error_count = sum(pool.map(count_errors, range(4)))
        delay_support.current_delay_seconds = 0
        return error_count > 0, f"{error_count} calls failed"


enter_network_namespace()
run_main(check)
