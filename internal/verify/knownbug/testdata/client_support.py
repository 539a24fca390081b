"""Builds replace_loop.go.txt against this checkout, and starts it."""
import functools
import os
import shutil
import subprocess
from pathlib import Path


@functools.cache
def build_client(directory):
    directory.mkdir()
    shutil.copy(Path(__file__).with_name("replace_loop.go.txt"), directory / "main.go")
    subprocess.run(["go", "build", "-o", directory / "replace_loop", directory / "main.go"],
                   cwd=Path(__file__).parent, check=True)
    return directory / "replace_loop"


def start_client(cluster, mode, path, goroutine_count, output=subprocess.DEVNULL, group_id=None):
    program = build_client(cluster.directory.parent / "client")
    return subprocess.Popen([program, mode, path, str(goroutine_count)], stdout=output, group=group_id, text=True,
                            env={**os.environ, "NEREID_CONFIG": str(cluster.directory / "client.toml")})
