"""After the manual's recovery, chunks of lost inodes stay unreadable for good: no file names them, `status` stays degraded, and a decommission hangs.

The control loses nodes that leave a replica of every inode.
"""
import itertools
import signal
import subprocess
import time

from operator_cluster import MIB, Cluster, generate_bytes, log_message, run_main, wait_until


def choose_lost_nodes(cluster, is_control):
    """Returns the three nodes that hold all voters of the most metadata ranges, or for the control of the fewest."""
    status = cluster.get_status("--ranges")
    addresses = {node["id"]: node["address"] for node in status["nodes"]}
    voter_sets = [{addresses[voter] for voter in entry["voters"]} for entry in status["ranges"] if entry["space"] == "metadata"]
    return (min if is_control else max)(itertools.combinations(cluster.nodes, 3), key=lambda nodes: voter_sets.count({node.address for node in nodes}))


def check(binary_path, is_control):
    with Cluster(binary_path, ["--repair-delay=10s"]) as cluster:
        cluster.create(6)
        wait_until(lambda: cluster.write_file("probe", bytes(8 * MIB)) and "4+2" in cluster.run_command("info", "/probe").stdout, 60, "coded chunks")
        time.sleep(5)
        mount_path = cluster.start_mount(0)
        for index in range(40):
            (mount_path / f"directory-{index}").mkdir()
            (mount_path / f"directory-{index}/file").write_bytes(generate_bytes(index, 4 * MIB))
        cluster.stop_mount(0)
        time.sleep(10)
        lost_nodes = choose_lost_nodes(cluster, is_control)
        for node in lost_nodes:
            cluster.stop_node(node, signal.SIGKILL)
        time.sleep(6)
        plan = cluster.run_command("node", "recover", *[node.address for node in lost_nodes], "--accept-data-loss", is_checked=True).stdout
        log_message("empty ranges of inodes:", sum("inodes" in line and "EMPTY" in line for line in plan.splitlines()))
        for _ in lost_nodes:
            cluster.add_node()
        cluster.run_command("fsck", "--repair", "--metadata-only", is_checked=True)
        mount_path = cluster.start_mount(0)
        subprocess.run(["timeout", "-k", "2", "100", "find", mount_path, "-mindepth", "1", "-delete"], check=True)
        is_healthy = cluster.wait_until_healthy(120, is_required=False)
        fsck_result = cluster.run_command("fsck", "--repair")
        log_message(fsck_result.returncode, fsck_result.stdout, cluster.run_command("status").stdout)
        result = cluster.run_command("node", "decommission", cluster.nodes[-1].address, "--timeout", "90s")
        log_message(result.stderr[-300:])
        return not is_healthy, f"with every file deleted: {cluster.describe_status()}; fsck exits with {fsck_result.returncode}, decommission with {result.returncode}"


run_main(check)
