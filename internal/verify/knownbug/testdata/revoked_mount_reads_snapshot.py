"""After `credential revoke`, a mount still serves the cached pages of an open snapshot file. The control reads the live file."""
import os
import time

from call_support import get_outcome
from operator_cluster import Cluster, run_main

WAIT_SECONDS = 40


def check_read(binary_path: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary_path) as cluster:
        cluster.create(3)
        worker_directory, credential_id = cluster.add_worker()
        root = cluster.start_mount(0, config_directory=worker_directory)
        (root / "file").write_text("content")
        cluster.run_command("snapshot", "create", "first", is_checked=True)
        with open(root / ("file" if is_control else ".snapshots/first/file"), "rb", buffering=0) as file:
            assert file.read() == b"content"
            cluster.run_command("credential", "revoke", credential_id, is_checked=True)
            time.sleep(WAIT_SECONDS)
            outcome = get_outcome(os.pread, file.fileno(), len("content"), 0)
        return outcome == "success", f"pread, {WAIT_SECONDS} s after the revocation: {outcome}"


run_main(check_read)
