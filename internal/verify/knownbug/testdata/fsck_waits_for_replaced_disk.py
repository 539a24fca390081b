"""`fsck` waits for each range while a replaced disk is too small for its replicas. In the control that node stays down."""
import subprocess
import time

from operator_cluster import MIB, Cluster, run_main


def check_duration(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        cluster.create(3)
        node = cluster.nodes[1]
        cluster.stop_node(node)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "nereid-test", node.data_directory], check=True)
        try:
            with open(f"{node.data_directory}/other-program", "wb") as file:
                file.write(bytes(170 * MIB))
            if not is_control:
                cluster.start_node(node)
            time.sleep(8)
            start_time = time.monotonic()
            result = cluster.run_command("fsck", timeout_seconds=40)
            elapsed_seconds = time.monotonic() - start_time
        finally:
            subprocess.run(["umount", "-l", node.data_directory])
        return elapsed_seconds > 30 or result.returncode != 0, f"fsck: exit status {result.returncode} after {elapsed_seconds:.1f} s"


run_main(check_duration)
