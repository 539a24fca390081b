"""After an outage of a mount, a copy_file_range that begins in bytes that were appended meanwhile gives EIO. The control has no outage."""
import os
import time

from call_support import get_outcome
from cluster_support import Cluster, enter_network_namespace, run_check, run_nft

OUTAGE_SECONDS, RECORD = 4, b"record"


def check_copy(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.restart_with_group("mount", 0)
    local_root, remote_root = cluster.get_mount_path(0), cluster.get_mount_path(1)
    appender = os.open(remote_root / "source", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(appender, RECORD)
    source, destination = os.open(local_root / "source", os.O_RDONLY), os.open(local_root / "destination", os.O_WRONLY | os.O_CREAT)
    assert os.copy_file_range(source, destination, len(RECORD)) == len(RECORD)
    for node_index in () if is_control else range(3):
        cluster.drop_packets("mount", 0, node_index)
    os.write(appender, RECORD)
    time.sleep(OUTAGE_SECONDS)
    run_nft("flush chain inet faults output")
    outcome = get_outcome(os.copy_file_range, source, destination, len(RECORD))
    return outcome != "success", f"copy_file_range of the appended bytes: {outcome}"


enter_network_namespace()
run_check(check_copy, "--mounts", 2)
