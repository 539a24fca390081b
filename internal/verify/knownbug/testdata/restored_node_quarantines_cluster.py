"""One node that is restored from an old backup stops a running cluster whose other disks were replaced since. The control gives it an empty disk."""
import os
import shutil
import subprocess
import time

from operator_cluster import Cluster, SetupError, log_message, run_main


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path, ["--repair-delay=3s"]) as cluster:
        cluster.create(3)
        restored_node, *peers = cluster.nodes
        backup_path = f"{restored_node.data_directory}.backup"
        cluster.stop_node(restored_node)
        subprocess.run(["cp", "-a", restored_node.data_directory, backup_path], check=True)
        cluster.start_node(restored_node)
        cluster.wait_until_healthy()
        for node in peers:
            cluster.stop_node(node)
            shutil.rmtree(node.data_directory)
            cluster.start_node(node)
            time.sleep(5)
            cluster.wait_until_healthy()
        for node in cluster.nodes:
            cluster.stop_node(node)
        for node in peers:
            cluster.start_node(node)
        if (result := cluster.write_file("file", b"content")).returncode != 0:
            raise SetupError(result.stderr)
        log_message("before the restore:", cluster.describe_status())
        shutil.rmtree(restored_node.data_directory)
        if not is_control:
            os.rename(backup_path, restored_node.data_directory)
        cluster.start_node(restored_node, is_awaited=False)
        time.sleep(20)
        content = cluster.read_file("file")
        for node in cluster.nodes:
            log_message(node.index, node.process.poll(), [line for line in node.read_log().splitlines() if "level=INFO" not in line][-2:])
        return content != b"content", f"read: {content!r}; status: {cluster.describe_status()}"


run_main(check)
