"""On five nodes, the small files of one directory still fill three of them early (K22). The control uses 200 directories."""
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from operator_cluster import MIB, Cluster, generate_bytes, run_main

CAPACITY_MIB, NODE_COUNT, FILE_BYTES = 300, int(os.environ.get("NODE_COUNT", 5)), 60 << 10


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path, [f"--capacity={CAPACITY_MIB}MiB"]) as cluster:
        cluster.create(NODE_COUNT)
        mount_path = cluster.start_mount(0)
        directories = [mount_path / str(index) for index in range(200 if is_control else 1)]
        for directory in directories:
            directory.mkdir()
        status = os.statvfs(mount_path)
        reported_bytes = status.f_bavail * status.f_frsize
        errors: list[OSError] = []

        def write_file(index: int) -> int:
            if len(errors) >= 40:
                return 0
            try:
                return (directories[index % len(directories)] / str(index)).write_bytes(generate_bytes(index, FILE_BYTES))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                errors.append(error)
                time.sleep(3)
                return 0

        with ThreadPoolExecutor(8) as pool:
            written_bytes = sum(pool.map(write_file, range(reported_bytes // FILE_BYTES)))
        available_sizes = [node["available_bytes"] // MIB for node in cluster.get_status()["nodes"]]
        return written_bytes < 0.8 * reported_bytes, f"df reported {reported_bytes // MIB} MiB, and {written_bytes // MIB} MiB fit; available MiB: {available_sizes}"


run_main(check)
