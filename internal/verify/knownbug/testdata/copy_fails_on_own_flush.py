#!/usr/bin/env python3
"""`nereid cp -r` fails for an idle file with unsynced mapped stores, which its own open commits (T558).

Usage: SCRIPT NEREID_BINARY [--control]. --control calls msync first.
"""
import mmap
import multiprocessing
import signal

from cluster_support import Cluster, run_check


def check_copy(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    path = cluster.get_mount_path(0) / "tree" / "file"
    path.parent.mkdir()
    path.write_bytes(b"old")
    context = multiprocessing.get_context("fork")
    has_stored = context.Event()

    def store_bytes() -> None:
        with open(path, "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"new"
        if is_control:
            mapping.flush()
        has_stored.set()
        signal.pause()

    context.Process(target=store_bytes).start()
    has_stored.wait()
    result = cluster.run_command("cp", "-r", "nereid:/tree", "nereid:/copy")
    return result.returncode != 0, result.stdout + result.stderr


run_check(check_copy)
