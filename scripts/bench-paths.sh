#!/bin/sh
# Times path lookups on a temporary cluster: through unchanged directories, and while another mount changes each of them.
set -eu
. "$(dirname "$0")/temporary-cluster.sh"

start_temporary_cluster 3 2
python3 - "$directory"/mnt/* <<'END'
import mmap, multiprocessing, os, sys, timeit
from pathlib import Path

NAME, CALL_COUNT = Path("a/b/c/d/e/file"), 4000
reader_mount, writer_mount = map(Path, sys.argv[1:])
path = str(reader_mount / NAME)
(writer_mount / NAME).parent.mkdir(parents=True)
(writer_mount / NAME).touch()


def print_durations(label):
    stat_seconds = timeit.timeit(lambda: os.stat(path), number=CALL_COUNT)
    open_seconds = timeit.timeit(lambda: os.close(os.open(path, os.O_RDONLY)), number=CALL_COUNT)
    print(f"{label}: stat_us={stat_seconds / CALL_COUNT * 1e6:.0f} open_close_us={open_seconds / CALL_COUNT * 1e6:.0f}", flush=True)


def change_directories():
    while True:
        for parent in NAME.parents:
            os.utime(writer_mount / parent)


writer = multiprocessing.get_context("fork").Process(target=change_directories, daemon=True)
print_durations("Unchanged directories")
writer.start()
print_durations("Changing directories")
# A mount that has served a page needs more care to read a caller's path.
(writer_mount / "mapped").write_bytes(b"x")
with open(reader_mount / "mapped", "rb") as file:
    assert mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)[:] == b"x"
print_durations("Changing directories, after mmap")
END
