"""A credential that a clone has issued and revoked changes the files of the original. In the control, the original issues and revokes it."""
import subprocess
import time

from operator_cluster import Cluster, Node, run_main, wait_until


def start_clone(cluster: Cluster) -> str:
    """Copies the stopped nodes, starts the original and the clone, and returns the addresses of the clone."""
    originals = list(cluster.nodes)
    clones = [Node(cluster, node.index + 10) for node in originals]
    addresses, restore_flags = ",".join(clone.address for clone in clones), []
    for node in originals:
        cluster.stop_node(node)
    for node, clone in zip(originals, clones):
        subprocess.run(["cp", "-a", node.data_directory, clone.data_directory], check=True)
        cluster.start_node(node)
    cluster.wait_until_healthy()
    for node, clone in zip(originals, clones):
        output = cluster.run_command("node", "restore", "--clone", "--data-directory", clone.data_directory, *restore_flags, is_checked=True).stdout
        restore_flags = ["--restore-id", output.split()[2]]
        clone.config_directory = node.config_directory
        cluster.nodes.append(clone)
        cluster.start_node(clone, "--data-directory", clone.data_directory, "--listen-address", clone.address, "--join", addresses)
    wait_until(lambda: cluster.run_command("status", "--check", "--addresses", addresses).returncode == 0, 90, "the clone is healthy")
    return addresses


def check_write(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        cluster.create(3)
        clone_addresses = start_clone(cluster)
        issuer_flags = [] if is_control else ["--addresses", clone_addresses]
        worker_directory, credential_id = cluster.add_worker(*issuer_flags)
        cluster.run_command("credential", "revoke", credential_id, *issuer_flags, is_checked=True)
        time.sleep(3)
        result = cluster.run_command("write", "nereid:/file", "--addresses", cluster.nodes[0].address, config_directory=worker_directory, input_text="bytes")
        has_file = cluster.run_command("info", "/file").returncode == 0
        return has_file, f"write to the original: exit status {result.returncode} {result.stderr.strip()[-100:]}; the file exists there: {has_file}"


run_main(check_write)
