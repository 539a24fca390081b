"""Shows where the time of one handoff on each mount goes: profile_handoff.py CLUSTER_DIRECTORY FILE_BYTES WRITE_BYTES

The cluster runs on this machine, with --debug. The measurements of resources and
waits cover the interval from the start until 90% of the workers have finished.
"""
import json
import multiprocessing
import os
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import TypeVar

PHASES = ("create", "write", "rewrite", "truncate", "rename", "read")
READ_LENGTH = 4 << 20
TRUNCATED_LENGTH = 1 << 20
SECTOR_LENGTH = 512
SAMPLES_PER_SECOND = 19
# A sample of a processor belongs to the first category that matches a function in its kernel stack or its leaf function.
SAMPLE_CATEGORIES = (
    ("idle", r"^do_idle$"),
    ("sending: TCP", r"^(tcp_|net_rx_action|inet_|sock_)"),
    ("sending: TLS", r"(gcm|crypto/tls|bigmod|nistec)"),
    ("disk", r"^(ext4_|blk_|virtblk_|jbd2_|kjournald2|iomap_|submit_bio)"),
    ("computing: FUSE and copies between processes", r"^(fuse_|process_vm_)"),
    ("computing: page faults and mappings", r"^(asm_exc_page_fault|__x64_sys_(madvise|munmap|mmap))"),
    ("computing: wakeups and scheduling", r"^(schedule|do_futex|do_epoll|__x64_sys_nanosleep|try_to_wake_up|runtime\.(stealWork|findRunnable|lock2|futex|procyield))"),
    ("computing: garbage collection", r"^runtime\.(gc|scan|grey|findObject|tryDeferToSpanScan|\(\*sweepLocked\)|\(\*gcWork\)|typePointers)"),
    ("computing: erasure code, checksums and copies", r"(reedsolomon|crc32|xxh|runtime\.mem(move|clr))"),
    ("computing: other", r""),
)

Value = TypeVar("Value")


@dataclass
class WorkerResult:
    index: int
    phase_end_times: dict[str, float] = field(default_factory=dict)
    call_durations: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    error: str = ""

    def time_call(self, name: str, call: Callable[..., Value], *arguments: object) -> Value:
        start_time = time.monotonic()
        value = call(*arguments)
        self.phase_end_times[name] = time.monotonic()
        self.call_durations[name].append(self.phase_end_times[name] - start_time)
        return value


def write_region(result: WorkerResult, name: str, descriptor: int, data: bytes, offset: int, write_length: int) -> None:
    for start in range(0, len(data), write_length):
        block = memoryview(data)[start : start + write_length]
        if result.time_call(name, os.pwrite, descriptor, block, offset + start) != len(block):
            raise OSError(f"short write at offset {offset + start}")


def hand_off_file(result: WorkerResult, writer_path: Path, reader_path: Path, file_length: int, write_length: int, barrier: Barrier) -> None:
    data, middle = bytearray(os.urandom(file_length)), os.urandom(file_length // 8)
    middle_offset, final_length = (file_length - len(middle)) // 2, file_length - TRUNCATED_LENGTH
    barrier.wait()  # all data exists
    barrier.wait()  # the measurements have begun
    partial_path = writer_path.with_suffix(".partial")
    descriptor = result.time_call("create", os.open, partial_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    write_region(result, "write", descriptor, data, 0, write_length)
    write_region(result, "rewrite", descriptor, middle, middle_offset, write_length)
    data[middle_offset : middle_offset + len(middle)] = middle
    del data[final_length:]
    result.time_call("truncate", os.ftruncate, descriptor, final_length)
    result.time_call("close", os.close, descriptor)
    result.time_call("rename", os.rename, partial_path, writer_path)
    descriptor = result.time_call("open", os.open, reader_path, os.O_RDONLY)
    for offset in range(0, final_length, READ_LENGTH):
        if result.time_call("read", os.pread, descriptor, READ_LENGTH, offset) != data[offset : offset + READ_LENGTH]:
            raise OSError(f"{reader_path} has incorrect bytes at offset {offset}")
    os.close(descriptor)


def run_worker(index: int, paths: list[Path], file_length: int, write_length: int, barrier: Barrier, results: "multiprocessing.Queue[WorkerResult]") -> None:
    result = WorkerResult(index)
    try:
        hand_off_file(result, *paths, file_length, write_length, barrier)
    except OSError as error:
        result.error = str(error)
    results.put(result)
    barrier.wait()  # the exit of a worker would use processor time


def read_machine_counters(directory: Path) -> dict[str, float]:
    device = directory.stat().st_dev
    disk = [int(value) for value in Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()]
    processor = [int(value) / os.sysconf("SC_CLK_TCK") for value in Path("/proc/stat").read_text().split()[1:9]]
    return {
        "seconds": time.monotonic(),
        "core seconds: user": processor[0] + processor[1],
        "core seconds: kernel": processor[2] + processor[5] + processor[6],
        "core seconds: idle": processor[3] + processor[4],
        "core seconds: stolen": processor[7],
        "seconds with a thread waiting for a core": int(Path("/proc/pressure/cpu").read_text().split()[4].removeprefix("total=")) / 1e6,
        "disk: GB read": disk[2] * SECTOR_LENGTH / 1e9,
        "disk: writes": disk[4],
        "disk: GB written": disk[6] * SECTOR_LENGTH / 1e9,
        "disk: busy seconds": disk[9] / 1e3,
        "disk: seconds in requests": disk[10] / 1e3,
        "disk: flushes": disk[15],
        "loopback: GB": int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()) / 1e9,
    }


def read_metrics(directory: Path) -> Counter[str]:
    """Returns each sum and count of the histograms, and each counter, added over the nodes and over the mounts."""

    def fetch_metrics(address_path: Path) -> str:
        with urllib.request.urlopen(f"http://{address_path.read_text().strip()}/metrics") as response:
            return response.read().decode()

    address_paths, totals = list((directory / "debug").iterdir()), Counter[str]()
    with ThreadPoolExecutor(64) as executor:
        for path, text in zip(address_paths, executor.map(fetch_metrics, address_paths)):
            for name, value in re.findall(r"^((?:nereid|process_cpu)\w+_(?:sum|count|total)(?:\{.*\})?) (\S+)$", text, re.MULTILINE):
                totals[f"{path.name.split('-')[0]} {name}"] += float(value)
    return totals


def classify_samples(profile_path: Path, start_time: float, end_time: float) -> Counter[str]:
    text = subprocess.run(["perf", "script", "-i", profile_path, "-F", "ip,sym", "--time", f"{start_time:.6f},{end_time:.6f}"], check=True, capture_output=True, text=True).stdout
    counts = Counter[str]()
    for sample in text.strip().split("\n\n"):
        functions = "\n".join(line.split(maxsplit=1)[1] for line in sample.splitlines() if line.strip())
        counts[next(name for name, pattern in SAMPLE_CATEGORIES if re.search(pattern, functions, re.MULTILINE))] += 1
    return counts


def get_quantiles(values: Iterable[float], fractions: Iterable[float]) -> list[float]:
    ordered = sorted(values)
    return [round(ordered[max(0, round(fraction * len(ordered)) - 1)], 4) for fraction in fractions]


def get_phase_durations(results: list[WorkerResult]) -> dict[str, float]:
    return {name: round(sum(sum(result.call_durations[name]) for result in results) / len(results), 2) for name in results[0].call_durations}


def main() -> None:
    directory, file_length, write_length = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    mounts = sorted((directory / "mnt").iterdir())
    barrier, queue = multiprocessing.Barrier(len(mounts) + 1), multiprocessing.Queue()
    names = [f"handoff-{time.time_ns()}-{index}" for index in range(len(mounts))]
    for index, name in enumerate(names):
        paths = [mounts[index] / name, mounts[(index + 1) % len(mounts)] / name]
        multiprocessing.Process(target=run_worker, args=(index, paths, file_length, write_length, barrier, queue), daemon=True).start()
    barrier.wait()
    first_metrics, profile_path = read_metrics(directory), directory / "perf.data"
    profiler = subprocess.Popen(["perf", "record", "-q", "-a", "-g", "-k", "monotonic", "-e", "cpu-clock", "-F", str(SAMPLES_PER_SECOND), "-o", profile_path])
    time.sleep(2)
    first_counters = read_machine_counters(directory)
    barrier.wait()
    tail_count = len(mounts) // 10
    results = [queue.get() for _ in range(len(mounts) - tail_count)]
    last_counters = read_machine_counters(directory)
    profiler.terminate()
    results += [queue.get() for _ in range(tail_count)]
    last_metrics = read_metrics(directory)
    barrier.wait()
    profiler.wait()
    if errors := [result.error for result in results if result.error]:
        sys.exit(f"{len(errors)} workers failed, the first with: {errors[0]}")
    start_time = first_counters["seconds"]
    report = {
        "verified GB": len(mounts) * (file_length - TRUNCATED_LENGTH) / 1e9,
        "end of each phase, s (50%, 90%, last)": {name: get_quantiles((result.phase_end_times[name] - start_time for result in results), (0.5, 0.9, 1)) for name in PHASES},
        "calls, s (50%, 99%, longest)": {name: get_quantiles((duration for result in results for duration in result.call_durations[name]), (0.5, 0.99, 1)) for name in results[0].call_durations},
        "mean s in each call, first 90% of the workers": get_phase_durations(results[: len(mounts) - tail_count]),
        "mean s in each call, last 10%": get_phase_durations(results[-max(1, tail_count) :]),
        "machine, until 90%": {name: round(value - first_counters[name], 2) for name, value in last_counters.items()},
        "core seconds by samples, until 90%": {name: round(count / SAMPLES_PER_SECOND, 1) for name, count in classify_samples(profile_path, start_time, last_counters["seconds"]).most_common() if name != "idle"},
        "metrics, whole run": {name: round(value, 2) for name, value in sorted((last_metrics - first_metrics).items())},
    }
    print(json.dumps(report, indent=1))
    for name in names:
        (mounts[0] / name).unlink()


if __name__ == "__main__":
    main()
