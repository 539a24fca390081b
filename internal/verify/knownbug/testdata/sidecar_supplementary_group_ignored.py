"""After a chown on another mount, the owner's chgrp to a supplementary group fails on a sidecar mount, and chmod drops set-group-ID.

Control: the mounts run in the caller's PID namespace.
"""
import os
import stat
from pathlib import Path

from cluster_harness import Cluster, run_check, start_child, wait_for_exit
from container_support import enter_pod, start_mount

USER_ID, SUPPLEMENTARY_GROUP_ID = 1000, 1001


def change_as_owner(mount_point: Path) -> None:
    os.setgroups([SUPPLEMENTARY_GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    assert (mount_point / "directory").stat().st_uid == (mount_point / "file").stat().st_uid == USER_ID
    (mount_point / "directory").chmod(0o2775)
    try:
        os.chown(mount_point / "file", -1, SUPPLEMENTARY_GROUP_ID)
    except PermissionError:
        pass


def check_groups(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    enter_pod(uses_user_namespace=False)
    local, remote = (start_mount(cluster, f"sidecar-{index}", uses_pid_namespace=not is_control) for index in range(2))
    (local / "directory").mkdir()
    (local / "file").touch()
    os.chown(remote / "directory", USER_ID, SUPPLEMENTARY_GROUP_ID)
    os.chown(remote / "file", USER_ID, USER_ID)
    if wait_for_exit(start_child(change_as_owner, local), 60) != 0:
        raise RuntimeError("the owner's process failed")
    mode, group_id = stat.S_IMODE((remote / "directory").stat().st_mode), (remote / "file").stat().st_gid
    return (mode, group_id) != (0o2775, SUPPLEMENTARY_GROUP_ID), f"mode {mode:o} after chmod 2775, group {group_id} after chgrp {SUPPLEMENTARY_GROUP_ID}"


run_check(check_groups, mount_count=0)
