"""Two nodes joined after a backup. After the restore, one joins with an empty directory, and the other starts with its data. The control leaves the first stopped."""
import os
import shutil
import subprocess
import time

from operator_cluster import MIB, Cluster, Node, SetupError, generate_bytes, log_message, run_main

FILE_COUNT = 6


def start_nodes(cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        cluster.start_node(node)
    cluster.wait_until_healthy()


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        cluster.create(3)
        original_nodes = list(cluster.nodes)
        for node in original_nodes:
            cluster.stop_node(node)
        for node in original_nodes:
            subprocess.run(["cp", "-a", node.data_directory, f"{node.data_directory}.backup"], check=True)
        start_nodes(cluster, original_nodes)
        emptied_node, stale_node = cluster.add_node(), cluster.add_node()
        time.sleep(15)
        for node in cluster.nodes:
            cluster.stop_node(node)
        for node in original_nodes:
            shutil.rmtree(node.data_directory)
            os.rename(f"{node.data_directory}.backup", node.data_directory)
        start_nodes(cluster, original_nodes)
        for index in range(FILE_COUNT):
            if (result := cluster.write_file(f"file-{index}", generate_bytes(index, MIB))).returncode != 0:
                raise SetupError(result.stderr)
        if not is_control:
            shutil.rmtree(emptied_node.data_directory)
            start_nodes(cluster, [emptied_node])
            time.sleep(5)
        cluster.start_node(stale_node)
        time.sleep(25)
        log_message("data directories:", [sorted(os.listdir(node.data_directory)) for node in cluster.nodes])
        log_message(cluster.describe_status(), "; exit status of the stale node:", stale_node.process.poll())
        retired_count = sum("joining the cluster as a new node" in node.read_log() for node in original_nodes)
        for index in range(FILE_COUNT):
            if (content := cluster.read_file(f"file-{index}")) != generate_bytes(index, MIB):
                return True, f"{retired_count} of 3 nodes gave up their store; file-{index}: {content[:200]!r}"
        return retired_count > 0, f"{FILE_COUNT} files are intact, and {retired_count} nodes gave up their store"


run_main(check)
