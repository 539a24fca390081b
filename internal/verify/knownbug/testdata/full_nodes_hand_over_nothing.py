"""After `node recover`, lost nodes return with disks that are full, and files stay unreadable. The control fills 55% of each disk.

RETURN_COUNT (default 3) of the three lost nodes return.
"""
import os
import re
import signal
import subprocess
import time

from operator_cluster import MIB, Cluster, SetupError, generate_bytes, log_message, run_main, wait_until

NODE_COUNT, FILE_BYTES = 6, 20 * MIB
RETURN_COUNT = int(os.environ.get("RETURN_COUNT", 3))


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        disk_paths = [cluster.directory / f"data-{index}" for index in range(NODE_COUNT)]
        try:
            for path in disk_paths:
                path.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "nereid-test", path], check=True)
            return check_recovery(cluster, 44 if is_control else 66)
        finally:
            subprocess.run(["umount", "-l", *disk_paths])


def check_recovery(cluster: Cluster, file_count: int) -> tuple[bool, str]:
    cluster.create(NODE_COUNT)
    for index in range(file_count):
        if (result := cluster.write_file(f"file-{index}", generate_bytes(index, FILE_BYTES))).returncode != 0:
            raise SetupError(result.stderr)
    time.sleep(15)
    log_message(cluster.run_command("status").stdout)
    # One survivor holds the metadata of all files, so that the recovery loses only fragments.
    root_line = next(line for line in cluster.run_command("info", "/file-0").stdout.splitlines() if line.startswith("Metadata"))
    survivor_address = re.findall(r"[\d.]+:\d+", root_line)[0]
    lost_nodes = [node for node in cluster.nodes if node.address != survivor_address][:3]
    for node in lost_nodes:
        cluster.stop_node(node, signal.SIGKILL)
    addresses = [node.address for node in lost_nodes]
    wait_until(lambda: cluster.run_command("node", "recover", *addresses, "--accept-data-loss").returncode == 0, 60, "node recover")
    for node in lost_nodes[:RETURN_COUNT]:
        cluster.start_node(node)
    is_clean = wait_until(lambda: cluster.run_command("fsck").returncode == 0, 90, "fsck", 15, is_required=False)
    log_message(cluster.run_command("status").stdout)
    for node in lost_nodes:
        log_message(node.index, [line[:400] for line in node.read_log().splitlines() if "stale store" in line][-1:])
    summary = cluster.run_command("fsck").stdout.splitlines()[-1]
    if not is_clean:
        added_node = cluster.add_node()
        log_message("clean after the addition of", added_node.address,
                    wait_until(lambda: cluster.run_command("fsck").returncode == 0, 80, "fsck", 10, is_required=False), cluster.get_status()["chunks"])
    return not is_clean, summary


run_main(check)
