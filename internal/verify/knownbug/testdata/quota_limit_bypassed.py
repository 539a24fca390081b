"""A call that docs/quotas.md refuses succeeds. TRIGGER selects a function of CHECKS, whose docstring gives the control."""
import fcntl
import os
import time

from call_support import get_outcome
from cluster_support import Cluster, run_check
from operator_cluster import MIB
from quota_support import IOCTL_BEGIN, IOCTL_COMMIT, PROPAGATION_SECONDS, set_quota

LIMIT_BYTES = 10 * MIB


def check_concurrent_transactions(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """Three transactions of 8 MiB commit one after another. In the control, the third begins after the second has committed."""
    project = set_quota(cluster, LIMIT_BYTES)
    descriptors = [os.open(project / str(index), os.O_WRONLY | os.O_CREAT) for index in range(3)]

    def stage_write(descriptor: int) -> None:
        fcntl.ioctl(descriptor, IOCTL_BEGIN)
        os.write(descriptor, os.urandom(8 * MIB))

    def finish_last_transaction() -> None:
        if is_control:
            stage_write(descriptors[2])
        fcntl.ioctl(descriptors[2], IOCTL_COMMIT)

    for descriptor in descriptors[:2] if is_control else descriptors:
        stage_write(descriptor)
    fcntl.ioctl(descriptors[0], IOCTL_COMMIT)
    outcomes = [get_outcome(fcntl.ioctl, descriptors[1], IOCTL_COMMIT)]
    time.sleep(PROPAGATION_SECONDS)
    outcomes.append(get_outcome(finish_last_transaction))
    return outcomes != ["EDQUOT"] * 2, f"two commits of 8 MiB, with 8 of 10 MiB used: {outcomes}"


def check_appending_transaction(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """A transaction appends 9 MiB to a file of 9 MiB. The control writes them to a new file."""
    project = set_quota(cluster, LIMIT_BYTES)
    (project / "file").write_bytes(os.urandom(9 * MIB))
    time.sleep(PROPAGATION_SECONDS)
    descriptor = os.open(project / ("new" if is_control else "file"), os.O_WRONLY | os.O_CREAT)
    os.lseek(descriptor, 0, os.SEEK_END)

    def run_transaction() -> None:
        fcntl.ioctl(descriptor, IOCTL_BEGIN)
        for _ in range(9):
            os.write(descriptor, os.urandom(MIB))
        fcntl.ioctl(descriptor, IOCTL_COMMIT)

    outcome = get_outcome(run_transaction)
    return outcome != "EDQUOT", f"a transaction that adds 9 MiB, with 9 of 10 MiB used: {outcome}"


def check_truncating_transaction(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """ftruncate in a transaction raises a size at the limit. The control uses no transaction."""
    project = set_quota(cluster, LIMIT_BYTES)
    descriptor = os.open(project / "empty", os.O_RDWR | os.O_CREAT)
    (project / "file").write_bytes(os.urandom(LIMIT_BYTES))
    time.sleep(PROPAGATION_SECONDS)

    def raise_size() -> None:
        if not is_control:
            fcntl.ioctl(descriptor, IOCTL_BEGIN)
        os.ftruncate(descriptor, 100 * MIB)
        if not is_control:
            fcntl.ioctl(descriptor, IOCTL_COMMIT)

    outcome = get_outcome(raise_size)
    return outcome != "EDQUOT", f"ftruncate to 100 MiB, with 10 of 10 MiB used: {outcome}"


def check_link(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """A file that had two names at `quota set` is linked out of its project. In the control, it had one."""
    root = cluster.get_mount_path(0)
    path, second_path = root / "project/file", root / "project/second"
    path.parent.mkdir()
    path.touch()
    if not is_control:
        os.link(path, second_path)
    set_quota(cluster, LIMIT_BYTES)
    second_path.unlink(missing_ok=True)
    if get_outcome(os.link, path, root / "outside") == "EXDEV":
        return False, "link: EXDEV"
    os.unlink(root / "outside")
    path.write_bytes(os.urandom(LIMIT_BYTES))
    time.sleep(PROPAGATION_SECONDS)
    outcome = get_outcome(os.truncate, path, 100 * MIB)
    return True, f"link gave no EXDEV; truncate to 100 MiB, with 10 of 10 MiB used: {outcome}"


CHECKS = {"concurrent": check_concurrent_transactions, "append": check_appending_transaction, "truncate": check_truncating_transaction, "link": check_link}
run_check(CHECKS[os.environ.get("TRIGGER", "concurrent")], "--mounts", 1)
