#!/usr/bin/env python3
"""After concurrent local and remote renames of directories with bind mounts, every lookup of a name gives EINTR.

Usage: SCRIPT NEREID_BINARY [--control]. Exit status: 1 if the bug showed. --control omits the bind mounts.
"""
import collections
import ctypes
import errno
import multiprocessing
import os
import random
import threading
import time

from cluster_support import run_check

MS_BIND, MNT_DETACH, RENAME_EXCHANGE, AT_FDCWD, DURATION_SECONDS, WORKER_COUNT = 4096, 2, 2, -100, 60, 3
libc = ctypes.CDLL(None, use_errno=True)


def gives_only_eintr(path, duration):
    deadline = time.monotonic() + duration
    while libc.access(bytes(path), os.F_OK) != 0 and ctypes.get_errno() == errno.EINTR:
        if time.monotonic() > deadline:
            return True
        time.sleep(0.05)
    return False


def run_trials(cluster, is_control, worker, results):
    deadline, counts = time.monotonic() + DURATION_SECONDS, collections.Counter()
    while time.monotonic() < deadline:
        counts["trials"] += 1
        local, remote = (cluster.get_mount_path(index) / f"{worker}-{counts['trials']}" for index in range(2))
        for name in "abc":
            (local / name / "m").mkdir(parents=True)
        bound_names = random.choice(["a", "b", "ab", "ac", "ac", "abc"])
        for name in "" if is_control else bound_names:
            assert libc.mount(bytes(cluster.directory.parent / "source"), bytes(local / name / "m"), None, MS_BIND, None) == 0

        def exchange_names(parent, names, count):
            for _ in range(count):
                time.sleep(random.random() * 0.01)
                first, second = random.sample(names, 2)
                libc.renameat2(AT_FDCWD, bytes(parent / first), AT_FDCWD, bytes(parent / second), RENAME_EXCHANGE)

        def look_up_names():
            for _ in range(3):
                time.sleep(random.random() * 0.01)
                libc.access(bytes(local / random.choice("bc")), os.F_OK)

        threads = [threading.Thread(target=exchange_names, args=arguments) for arguments in [(local, "bc", 1), (local, "bc", 1), (remote, "ab", random.randint(1, 3))]]
        threads += [threading.Thread(target=look_up_names) for _ in range(random.randint(0, 2))]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        if any(gives_only_eintr(local / name, 10) for name in random.sample("bc", 2)):
            counts[f"stuck {bound_names} {len(threads)}"] += 1
        for name in "abcabc":
            libc.umount2(bytes(local / name / "m"), MNT_DETACH)
    results.put(counts)


def check_lookups(cluster, is_control):
    (cluster.directory.parent / "source").mkdir()
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    for worker in range(WORKER_COUNT):
        context.Process(target=run_trials, args=(cluster, is_control, worker, results)).start()
    counts = sum((results.get(timeout=DURATION_SECONDS + 60) for _ in range(WORKER_COUNT)), collections.Counter())
    return len(counts) > 1, str(dict(counts))


run_check(check_lookups, "--nodes", "3", "--mounts", "2")
