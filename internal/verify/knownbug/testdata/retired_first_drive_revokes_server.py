"""Retiring the first drive of a server, as the manual says, revokes the server's mounts and commands. The control retires the second drive."""
import json
import subprocess
import time

from drive_cluster import DriveCluster
from operator_cluster import log_message, run_main


def check(binary_path, is_control):
    with DriveCluster(binary_path) as cluster:
        cluster.create_servers([2, 1, 1])
        config_directory = cluster.get_config_directory(0)
        mount_path = cluster.start_mount(0, "--config", config_directory / "client.toml")
        (mount_path / "file").write_text("content")
        drive = cluster.list_drives(0)[1 if is_control else 0]
        cluster.run_command("node", "decommission", drive.address, is_checked=True)
        cluster.stop_node(drive)
        records = json.loads(cluster.run_command("credential", "list", "--json", is_checked=True).stdout)
        cluster.run_command("credential", "revoke", next(record["id"] for record in records if record.get("address") == drive.address), is_checked=True)
        time.sleep(2)
        read_result = subprocess.run(["timeout", "-k", "2", "40", "cat", mount_path / "file"], capture_output=True, text=True)
        status_result = cluster.run_command("status", config_directory=config_directory)
        log_message(read_result.stderr.strip(), status_result.stderr.strip())
        return read_result.returncode != 0 or status_result.returncode != 0, f"on that server, cat exits with {read_result.returncode} and status with {status_result.returncode}"


run_main(check)
