"""Times a shared log with tailing readers, opens and mappings: bench_page_cache.py MOUNT..."""
import mmap
import multiprocessing
import os
import sys
import time
from collections.abc import Callable

RECORD = b"r" * 199 + b"\n"
END_MARKER = b"$"
DURATION_SECONDS = 1.5
MAPPING_LENGTH = 32 << 20


def read_plainly(descriptor: int, _pipe: tuple[int, int]) -> bytes:
    return os.read(descriptor, 65536)


def read_after_stat(descriptor: int, _pipe: tuple[int, int]) -> bytes:
    os.fstat(descriptor)
    return os.read(descriptor, 65536)


def read_by_sendfile(descriptor: int, pipe: tuple[int, int]) -> bytes:
    count = os.sendfile(pipe[1], descriptor, None, 32768)
    return os.read(pipe[0], count) if count else b""


def tail_log(path: str, read_bytes: Callable[[int, tuple[int, int]], bytes]) -> bytes:
    descriptor, pipe, content = os.open(path, os.O_RDONLY), os.pipe(), bytearray()
    deadline = time.monotonic() + 2 * DURATION_SECONDS
    while not content.endswith(END_MARKER) and time.monotonic() < deadline:
        data = read_bytes(descriptor, pipe)
        content += data
        if not data:
            time.sleep(0.001)
    return bytes(content)


def count_calls(function: Callable[[], object]) -> int:
    deadline, call_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        function()
        call_count += 1
    return call_count


def append_records(path: str) -> int:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    return count_calls(lambda: os.write(descriptor, RECORD))


def measure_log(name: str, appender_mounts: list[str], reader_mounts: list[str], read_bytes: Callable) -> None:
    with open(f"{appender_mounts[0]}/{name}", "wb"), multiprocessing.Pool(len(appender_mounts + reader_mounts)) as pool:
        readers = [pool.apply_async(tail_log, (f"{mount}/{name}", read_bytes)) for mount in reader_mounts]
        record_count = sum(pool.map(append_records, [f"{mount}/{name}" for mount in appender_mounts], 1))
        with open(f"{appender_mounts[0]}/{name}", "ab") as log:
            log.write(END_MARKER)
        wrong_count = sum(reader.get() != RECORD * record_count + END_MARKER for reader in readers)
    print(f"{name}: {record_count / DURATION_SECONDS:.0f} appends/s, {wrong_count} wrong copies")


def measure_file(mount: str) -> None:
    path = f"{mount}/file"
    with open(path, "w+b") as file:
        file.write(os.urandom(MAPPING_LENGTH))
        with mmap.mmap(file.fileno(), MAPPING_LENGTH) as mapping:
            mapping[:] = os.urandom(MAPPING_LENGTH)
            start_time = time.monotonic()
            mapping.flush()
            print(f"msync of 32 MiB: {time.monotonic() - start_time:.3f} s")
            for offset in range(0, MAPPING_LENGTH, MAPPING_LENGTH // 256):
                mapping[offset : offset + mmap.PAGESIZE : 8] = os.urandom(mmap.PAGESIZE // 8)
            start_time = time.monotonic()
            mapping.flush()
            print(f"msync of 256 scattered pages: {time.monotonic() - start_time:.3f} s")

    def open_and_close() -> None:
        os.close(os.open(path, os.O_RDONLY))

    print(f"open and close: {DURATION_SECONDS / count_calls(open_and_close) * 1e6:.0f} us")
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        scan_count = count_calls(lambda: (open_and_close(), mapping[:: mmap.PAGESIZE]))
        print(f"open, then touch 32 mapped MiB: {DURATION_SECONDS / scan_count * 1e3:.2f} ms")


def run_cases(mounts: list[str]) -> None:
    for appenders in mounts[:1], mounts[:2] * 8:
        for name, readers, read_bytes in [
            ("no reader", [], read_plainly),
            ("read", mounts[2:], read_plainly),
            ("fstat and read", mounts[2:], read_after_stat),
            ("read beside the appenders", mounts[:2], read_plainly),
            ("sendfile", mounts[2:], read_by_sendfile),
        ]:
            measure_log(f"{len(appenders)} appenders, {name}", appenders, readers, read_bytes)
    measure_file(mounts[0])


if __name__ == "__main__":
    run_cases(sys.argv[1:])
