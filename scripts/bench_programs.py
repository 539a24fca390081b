"""Times ordinary programs, and checks their output on another mount: bench_programs.py MOUNT..."""
import itertools
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import timeit
from collections.abc import Callable
from pathlib import Path

COPY_LENGTH = 64 << 20
BLOCK = os.urandom(16 << 10)
WRITER_COUNT, WRITE_COUNT = 16, 300
ACTIVE_WRITER_COUNT, WRITE_INTERVAL_SECONDS = 100, 0.02


def print_duration(label: str, function: Callable[[], object], call_count: int = 1) -> None:
    print(f"{label}: {timeit.timeit(function, number=call_count) / call_count * 1e3:.2f} ms", flush=True)


def run_command(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE)


def measure_tree(local: Path, mounts: list[Path]) -> None:
    lengths = random.Random(1)
    for index in range(200):
        path = local / f"tree/{index % 5}/{index % 4}/{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(int(2 ** lengths.uniform(7, 17))))
    run_command("tar", "-C", local, "-cf", local / "tree.tar", "tree")
    print_duration("tar -x", lambda: run_command("tar", "-C", mounts[0], "-xf", local / "tree.tar"))
    print_duration("diff -r", lambda: run_command("diff", "-r", local / "tree", mounts[1] / "tree"))


def measure_copies(local: Path, mounts: list[Path]) -> None:
    source = local / "source"
    source.write_bytes(os.urandom(COPY_LENGTH))
    print_duration("cp", lambda: run_command("cp", source, mounts[0] / "cp"))
    print_duration("shutil.copyfile", lambda: shutil.copyfile(source, mounts[0] / "sendfile"))
    print_duration("shutil.copyfile in a mount", lambda: shutil.copyfile(mounts[0] / "cp", mounts[0] / "inner"))
    for name in "sendfile", "inner":
        run_command("cmp", source, mounts[1] / name)
    offsets = random.Random(1)
    with open(mounts[2] / "cp", "rb") as file:
        print_duration("seek and read(100)", lambda: (file.seek(offsets.randrange(COPY_LENGTH)), file.read(100)), 300)


def write_region(path: Path, writer_index: int) -> None:
    with open(path, "r+b", buffering=0) as file:
        file.seek(writer_index * WRITE_COUNT * len(BLOCK))
        file.writelines(itertools.repeat(BLOCK, WRITE_COUNT))


def measure_shared_file(name: str, mounts: list[Path], reader_mount: Path) -> None:
    with open(mounts[0] / name, "wb") as file:
        file.truncate(WRITER_COUNT * WRITE_COUNT * len(BLOCK))
    tasks = [(mounts[index % len(mounts)] / name, index) for index in range(WRITER_COUNT)]
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        print_duration(name, lambda: pool.starmap(write_region, tasks, 1))
    assert (reader_mount / name).read_bytes() == BLOCK * WRITER_COUNT * WRITE_COUNT


def write_periodically(path: Path, is_warm) -> None:
    with open(path, "wb", buffering=0) as file:
        for write_count in itertools.count():
            file.write(BLOCK)
            if write_count == 20:
                is_warm.release()
            time.sleep(WRITE_INTERVAL_SECONDS)


def measure_listing(mounts: list[Path]) -> None:
    (mounts[0] / "active").mkdir()
    is_warm = multiprocessing.Semaphore(0)
    writers = [
        multiprocessing.Process(target=write_periodically, args=(mounts[index % 2] / f"active/{index}", is_warm), daemon=True)
        for index in range(ACTIVE_WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    for _ in writers:
        assert is_warm.acquire(timeout=30), "a writer has failed"
    print_duration(f"ls -l of {ACTIVE_WRITER_COUNT} active writers", lambda: run_command("ls", "-l", mounts[2] / "active"), 8)


def run_cases(mounts: list[Path]) -> None:
    with tempfile.TemporaryDirectory() as local:
        measure_tree(Path(local), mounts)
        measure_copies(Path(local), mounts)
    for mount_count in 1, 3:
        measure_shared_file(f"{WRITER_COUNT} writers in one file, {mount_count} mounts", mounts[:mount_count], mounts[3])
    measure_listing(mounts)


if __name__ == "__main__":
    run_cases(list(map(Path, sys.argv[1:])))
