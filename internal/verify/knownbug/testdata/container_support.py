"""Starts `nereid mount` in its own namespaces, as a container runtime does."""
import ctypes
import os
import subprocess
import time
from pathlib import Path

from cluster_harness import Cluster, libc

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
MS_REC, MS_PRIVATE, MS_SHARED, MNT_DETACH = 1 << 14, 1 << 18, 1 << 20, 2


def check_result(result: int, call_name: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{call_name} failed")


def enter_pod(uses_user_namespace: bool) -> None:
    """Moves this process into a new mount namespace and, with uses_user_namespace, a user namespace that maps root."""
    check_result(libc.unshare(CLONE_NEWNS), "unshare")
    check_result(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None), "mount")
    # The private copies of inherited FUSE mounts would keep their connections open.
    for fields in map(str.split, Path("/proc/self/mounts").read_text(errors="replace").splitlines()):
        if fields[2].startswith("fuse."):
            libc.umount2(fields[1].encode(), MNT_DETACH)
    if uses_user_namespace:
        check_result(libc.unshare(CLONE_NEWUSER | CLONE_NEWNS), "unshare")
        for name, content in (("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")):
            Path("/proc/self", name).write_text(content)


def start_mount(cluster: Cluster, name: str, uses_pid_namespace: bool) -> Path:
    """Returns the mount point of a new mount. enter_pod must precede it.

    With uses_pid_namespace, the mount is a sidecar container: this process is outside its PID namespace.
    """
    volume = cluster.work_directory / name
    mount_point = volume / "mnt"
    mount_point.mkdir(parents=True)
    check_result(libc.mount(bytes(volume), bytes(volume), None, 4096, None), "mount")
    check_result(libc.mount(None, bytes(volume), None, MS_SHARED, None), "mount")
    prefix = ["unshare", "--pid", "--fork", "--mount-proc", "--propagation=unchanged"] if uses_pid_namespace else []
    flags = ["--config", cluster.directory / "client.toml", *(["--allow-split-calls"] if uses_pid_namespace else [])]
    log_path = volume / "mount.log"
    with log_path.open("w") as log:
        subprocess.Popen([*prefix, cluster.binary_path, "mount", *flags, mount_point], stdout=log, stderr=log)
    deadline = time.monotonic() + 30
    while "msg=ready" not in log_path.read_text():
        if time.monotonic() > deadline:
            raise TimeoutError(f"mount {name} is not ready: {log_path.read_text()}")
        time.sleep(0.05)
    if not os.path.ismount(mount_point):
        raise RuntimeError(f"{mount_point} did not propagate")
    return mount_point
