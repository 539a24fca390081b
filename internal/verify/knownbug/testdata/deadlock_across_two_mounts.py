"""Two processes that each use two mounts deadlock on POSIX locks, and neither gets EDEADLK. In the control, each uses one mount."""
import errno
import fcntl
import os
import select

from call_support import get_outcome
from cluster_harness import Cluster, run_check, start_child

TIMEOUT_SECONDS = 30


def check_detection(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    for index in range(2):
        (cluster.mounts[0] / f"file{index}").touch()
    (ready_read, ready_write), (start_read, start_write), (result_read, result_write) = os.pipe(), os.pipe(), os.pipe()

    def lock_both_files(process_index: int) -> None:
        descriptors = [os.open(cluster.mounts[process_index if is_control else index] / f"file{index}", os.O_WRONLY) for index in range(2)]
        fcntl.lockf(descriptors[process_index], fcntl.LOCK_EX)
        os.write(ready_write, b"1")
        os.read(start_read, 1)
        outcome = get_outcome(fcntl.lockf, descriptors[1 - process_index], fcntl.LOCK_EX)
        if outcome != "success":
            os.write(result_write, outcome.encode())

    for process_index in range(2):
        start_child(lock_both_files, process_index)
        os.read(ready_read, 1)
    os.write(start_write, b"11")
    if not select.select([result_read], [], [], TIMEOUT_SECONDS)[0]:
        return True, f"both processes still wait after {TIMEOUT_SECONDS} s"
    outcome = os.read(result_read, 64).decode()
    return outcome != errno.errorcode[errno.EDEADLK], f"a process got {outcome}"


run_check(check_detection)
