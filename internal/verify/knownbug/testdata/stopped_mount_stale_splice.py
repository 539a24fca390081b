"""sendfile on a mount whose process is stopped copies old bytes after another mount's write has returned. With --control, it is not stopped."""
import os
import signal
import tempfile
import threading

from cluster_harness import Cluster, run_check


def check_splice(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "file").write_bytes(b"old")
    source = os.open(cluster.mounts[1] / "file", os.O_RDONLY)

    def copy_source() -> bytes:
        with tempfile.TemporaryFile() as destination:
            return os.pread(destination.fileno(), os.sendfile(destination.fileno(), source, 0, 100), 0)

    assert copy_source() == b"old"
    process_id = cluster.get_process_id("mount-1")
    if not is_control:
        os.kill(process_id, signal.SIGSTOP)
    os.pwrite(os.open(cluster.mounts[0] / "file", os.O_WRONLY), b"longer", 0)
    resumption = threading.Timer(1, os.kill, (process_id, signal.SIGCONT))
    resumption.start()
    actual = copy_source()
    resumption.join()
    return actual != b"longer", f"after the write of b'longer', sendfile copied {actual!r}"


run_check(check_splice, timeout_seconds=60)
