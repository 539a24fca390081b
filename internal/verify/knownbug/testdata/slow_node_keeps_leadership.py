"""A node with a saturated processor keeps its leadership, and delays the metadata calls of all clients. The control drains it first."""
import os

from cluster_support import Cluster, run_check
from overload_support import PERIOD_SECONDS, run_load

NODE_COUNT, SLOW_NODE_INDEX, SLOW_NODE_CORE_COUNT = 9, 4, 0.13
# The node should give up its leadership after 8 s.
TRANSFER_TIMEOUT_SECONDS, LOAD_SECONDS, MAX_CALL_SECONDS = 15, 45, 4


def check_latency(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.wait_for_stable_status()
    if is_control:
        cluster.run_checked_command("node", "drain", cluster.list_node_addresses()[SLOW_NODE_INDEX])
    periods = run_load(cluster, ["-clients=100", "-workers=1600"], {f"node-{SLOW_NODE_INDEX}": SLOW_NODE_CORE_COUNT}, LOAD_SECONDS)
    periods = periods[TRANSFER_TIMEOUT_SECONDS // PERIOD_SECONDS:]
    slow_count = sum(period["call_count"] == 0 or period["max_seconds"] > MAX_CALL_SECONDS for period in periods)
    return slow_count >= 2, f"the longest call exceeded {MAX_CALL_SECONDS} s in {slow_count} of {len(periods)} periods"


os.environ["GOMAXPROCS"] = "2"
run_check(check_latency, "--nodes", NODE_COUNT, "--mounts", 0)
