"""Renames during `quota set` and `quota delete` can leave inodes charged to another project.

No file has two names. The control changes the quotas only while no name changes.
"""
import collections
import ctypes
import errno
import os
import random
import stat
import time
from pathlib import Path

from cluster_harness import libc, start_child
from cluster_support import Cluster, run_check
from quota_support import list_projects

AT_FDCWD, RENAME_EXCHANGE, AT_SYMLINK_FOLLOW = -100, 2, 0x400
EXPECTED_ERRORS = {errno.ENOENT, errno.EEXIST, errno.EXDEV, errno.ENOTDIR, errno.EISDIR, errno.ENOTEMPTY, errno.EINVAL, errno.EPERM, errno.ESTALE}
MOUNT_COUNT, ROUND_SECONDS, LOAD_SECONDS, CONVERGENCE_TIMEOUT_SECONDS = 3, 14, 100, 100


def draw_path(max_depth: int = 3) -> str:
    return "/".join(random.choice("abc") for _ in range(random.randint(1, max_depth)))


def draw_file() -> str:
    return f"{draw_path()}/{random.choice('xyz')}"


def raise_on_failure(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "call failed")


def change_names(mount: Path, deadline: float) -> None:
    random.seed()
    os.chdir(mount)
    descriptors = []
    while time.time() < deadline:
        kind = random.randrange(12)
        try:
            if kind <= 1:
                os.mkdir(draw_path())
            elif kind <= 3:
                descriptors.append(os.open(draw_file(), os.O_WRONLY | os.O_CREAT | os.O_APPEND))
            elif kind == 4:
                os.rename(draw_file(), draw_file())
            elif kind == 5:
                os.rename(draw_path(), draw_path())
            elif kind == 6:
                first, second = (random.choice([draw_path, draw_file])().encode() if random.random() < 0.2 else draw_path().encode() for _ in range(2))
                raise_on_failure(libc.renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE))
            elif kind == 7:
                raise_on_failure(libc.renameat2(AT_FDCWD, draw_file().encode(), AT_FDCWD, draw_file().encode(), RENAME_EXCHANGE))
            elif kind == 8:
                os.unlink(draw_file())
            elif kind == 9:
                os.rmdir(draw_path())
            elif kind == 10:
                descriptors.append(os.open(draw_path(), os.O_WRONLY | os.O_TMPFILE))
                raise_on_failure(libc.linkat(AT_FDCWD, b"/proc/self/fd/%d" % descriptors[-1], AT_FDCWD, draw_file().encode(), AT_SYMLINK_FOLLOW))
            elif descriptors:
                os.fchown(random.choice(descriptors), random.randrange(3), 0)
            if descriptors:
                os.write(random.choice(descriptors), bytes(random.randrange(1, 3000)))
            if len(descriptors) > 5:
                os.close(descriptors.pop(0))
        except OSError as error:
            if error.errno not in EXPECTED_ERRORS:
                print(f"call {kind}: {error!r}", flush=True)


def change_quotas(cluster: Cluster, deadline: float) -> None:
    random.seed()
    while time.time() < deadline:
        cluster.run_command("quota", random.choice(["set", "set", "delete"]), f"nereid:/{draw_path(2)}")


def compare_usage(cluster: Cluster) -> list[str]:
    projects = list_projects(cluster)
    expected, root = collections.defaultdict(lambda: [0, 0]), str(cluster.get_mount_path(0))
    for directory, _, names in os.walk(root):
        path = directory.removeprefix(root)
        owner = max((project for project in projects if (path + "/").startswith(project + "/")), key=len, default=None)
        expected[owner][1] += 1
        for name in names:
            status = os.lstat(f"{directory}/{name}")
            expected[owner][0] += status.st_size * stat.S_ISREG(status.st_mode)
            expected[owner][1] += 1
    return [f"{path}: {project['byte_count']} bytes and {project['inode_count']} inodes, expected {expected[path]}"
            for path, project in projects.items() if [project["byte_count"], project["inode_count"]] != expected[path]]


def check_random_changes(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    load_deadline = time.time() + LOAD_SECONDS
    while time.time() < load_deadline:
        deadline = time.time() + ROUND_SECONDS
        process_ids = [start_child(change_names, cluster.get_mount_path(index % MOUNT_COUNT), deadline) for index in range(2 * MOUNT_COUNT)]
        if not is_control:
            process_ids += [start_child(change_quotas, cluster, deadline - 1) for _ in range(2)]
        for process_id in process_ids:
            os.waitpid(process_id, 0)
        if is_control:
            change_quotas(cluster, time.time() + 3)
        convergence_deadline = time.time() + CONVERGENCE_TIMEOUT_SECONDS
        while (differences := compare_usage(cluster)) and time.time() < convergence_deadline:
            time.sleep(1)
        if differences:
            return True, f"{CONVERGENCE_TIMEOUT_SECONDS} s after the last change: {differences}"
    return False, "the usage of each project matched its tree after each round"


run_check(check_random_changes, "--mounts", MOUNT_COUNT)
