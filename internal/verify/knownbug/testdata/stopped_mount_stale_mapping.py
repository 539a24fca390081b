"""A mapping on a mount whose process is stopped shows old bytes after another mount's write has returned. With --control, it is not stopped."""
import mmap
import os
import signal

from cluster_harness import PAGE_SIZE, Cluster, run_check


def check_mapping(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    (cluster.mounts[0] / "file").write_bytes(b"a" * PAGE_SIZE)
    memory = mmap.mmap(os.open(cluster.mounts[1] / "file", os.O_RDONLY), PAGE_SIZE, prot=mmap.PROT_READ)
    assert memory[:1] == b"a"
    process_id = cluster.get_process_id("mount-1")
    if not is_control:
        os.kill(process_id, signal.SIGSTOP)
    os.pwrite(os.open(cluster.mounts[0] / "file", os.O_WRONLY), b"b", 0)
    actual = memory[:1]
    os.kill(process_id, signal.SIGCONT)
    return actual != b"b", f"after the write of b'b', the mapping shows {actual!r}"


run_check(check_mapping, timeout_seconds=60)
