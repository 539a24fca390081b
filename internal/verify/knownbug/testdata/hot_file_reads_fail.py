"""Reads of one file by 1,100 clients give EIO on six nodes with small CPU quotas. The control has 20 clients. Needs about 6 GB of memory."""
import os

from cluster_support import Cluster, run_check
from operator_cluster import MIB
from overload_support import run_load

NODE_COUNT, NODE_CORE_COUNT, LOAD_SECONDS = 6, 0.12, 70


def check_reads(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.wait_for_stable_status()
    source_path = cluster.directory / "reference"
    source_path.write_bytes(os.urandom(4 * MIB))
    cluster.run_checked_command("cp", source_path, "nereid:/reference")
    client_count = 20 if is_control else 1100
    periods = run_load(cluster, [f"-clients={client_count}", f"-workers={client_count}", f"-expected={source_path}"],
                       {f"node-{index}": NODE_CORE_COUNT for index in range(NODE_COUNT)}, LOAD_SECONDS)
    errors = [error for period in periods for error in period.get("errors", ())]
    return bool(errors), f"{sum(period['call_count'] for period in periods)} of {client_count} clients finished, {len(errors)} with an error {errors[:1]}"


os.environ["GOMAXPROCS"] = "2"
run_check(check_reads, "--nodes", NODE_COUNT, "--mounts", 0)
