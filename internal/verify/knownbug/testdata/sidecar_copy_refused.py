"""An uninspectable caller's copy_file_range into a file that was never mapped must succeed. --control omits the earlier sendfile from that file."""
import os

from call_support import get_outcome
from cluster_harness import Cluster, run_check
from container_support import enter_pod, start_mount


def check_copy(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    enter_pod(False)
    mount = start_mount(cluster, "sidecar", True)
    length = (mount / "source").write_bytes(os.urandom(200_001))
    source, destination = os.open(mount / "source", os.O_RDONLY), os.open(mount / "destination", os.O_RDWR | os.O_CREAT)
    os.write(destination, b"header")
    if not is_control:
        os.sendfile(os.open(os.devnull, os.O_WRONLY), destination, 0, 6)
    outcome = get_outcome(os.copy_file_range, source, destination, length)
    return outcome != "success", f"copy_file_range of {length} bytes: {outcome}"


run_check(check_copy, mount_count=1)
