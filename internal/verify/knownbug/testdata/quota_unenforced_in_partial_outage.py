"""After a change of the system range's leader, no quota is enforced while an unrelated metadata range is unavailable.

Two of five nodes are killed. The system range, which has five voters, and the range of the project's file stay available.
The control kills two nodes of which neither leads the system range.
"""
import itertools
import json
import os
import time

from call_support import get_outcome
from cluster_support import Cluster, run_check
from operator_cluster import MIB, SetupError
from quota_support import set_quota

LIMIT_BYTES, WRITE_SECONDS = 5 * MIB, 40


def select_nodes(cluster: Cluster, includes_system_leader: bool) -> tuple[dict, dict]:
    """Returns two nodes that are the majority of some metadata range, but not of that of /project/file."""
    status = cluster.wait_for_stable_status()
    file_range_id = json.loads(cluster.run_checked_command("info", "nereid:/project/file", "--json"))["metadata_range"]["id"]
    system_range, *ranges = status["ranges"]
    if len(system_range["voters"]) != 5:
        raise SetupError(f"the system range has the voters {system_range['voters']}, expected 5")
    for pair in itertools.combinations(status["nodes"], 2):
        node_ids = {node["id"] for node in pair}
        lost_range_ids = [entry["id"] for entry in ranges if entry["space"] == "metadata" and node_ids <= set(entry["voters"])]
        if lost_range_ids and file_range_id not in lost_range_ids and (system_range["leader"] in node_ids) == includes_system_leader:
            return pair
    raise SetupError("the placement has no suitable pair of nodes")


def check_limit(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    for _ in range(2):
        cluster.run_cluster_command("add-node")
    descriptor = os.open(set_quota(cluster, LIMIT_BYTES) / "file", os.O_WRONLY | os.O_CREAT)
    for node in select_nodes(cluster, not is_control):
        cluster.run_cluster_command("kill-node", node["failure_domain"].removeprefix("node-"))
    time.sleep(5)
    for written_mib in range(WRITE_SECONDS):
        outcome = get_outcome(os.write, descriptor, os.urandom(MIB))
        if outcome == "EDQUOT":
            return False, f"EDQUOT after {written_mib} MiB"
        if outcome != "success":
            raise SetupError(f"write gave {outcome} after {written_mib} MiB")
        time.sleep(1)
    return True, f"{WRITE_SECONDS} MiB were written at 1 MiB/s, with a limit of {LIMIT_BYTES // MIB} MiB"


run_check(check_limit, "--mounts", 1)
