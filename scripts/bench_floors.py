"""Alternates a bare replicated write, the release and prototypes: bench_floors.py WRITE_FLOOR RELEASE CANDIDATE [PROTOTYPE[:CASE,...]...]"""
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FLOOR_BINARY, RELEASE_BINARY, CANDIDATE_BINARY, *VARIANTS = sys.argv[1:]
TEMPORARY_DIRECTORY = os.environ.get("TMPDIR", "/var/tmp")
COPY_LENGTH = 40 << 20
RATE = "verified_gb_per_second"
# Each case has the arguments of nereid bench, its metric, a factor for that, and the arguments of write-floor.
CASES = {
    "4k": ("write-latency --duration 2s", "p50_milliseconds", 1e3, "-size 4096"),
    "append": ("append --duration 2s", "appends_per_second", 1e-3, "-size 4096 -workers 4"),
    "1x16k": ("handoff --workers 1 --write-size 16KiB --file-size 24MiB", RATE, 1e3, "-size 16384"),
    "1x128k": ("handoff --workers 1 --write-size 128KiB --file-size 96MiB", RATE, 1e3, "-size 131072"),
    "sendfile": (None, None, None, "-size 65536"),
    "64x16k": ("handoff --workers 64 --write-size 16KiB --file-size 12MiB", RATE, 1e3, "-size 16384 -workers 64 -copies 2"),
    "16x1m": ("handoff --workers 16 --write-size 1MiB --file-size 64MiB", RATE, 1e3, "-size 1048576 -workers 16 -data-fragments 4 -copies 6 -quorum 6"),
}
results = collections.defaultdict(lambda: collections.defaultdict(list))


def run_shell(command: str, **options) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def measure_floors() -> None:
    addresses = [f"127.0.0.1:{17300 + index}" for index in range(6)]
    servers = [subprocess.Popen([FLOOR_BINARY, "-listen", address, "-directory", TEMPORARY_DIRECTORY]) for address in addresses]
    time.sleep(0.5)
    # write-floor has no group commit. In "grouped", the 16 streams of each mount share one write.
    floors = {name: case[3] for name, case in CASES.items()} | {"grouped": "-size 262144 -workers 4 -copies 2"}
    try:
        for name, arguments in floors.items():
            report = dict(re.findall(r"(\w+)=([\d.]+)", run_shell(f"{FLOOR_BINARY} -servers {','.join(addresses)} -duration 1s {arguments}")))
            results["floor"][name].append(float(report["p50_ms"]) * 1e3 if name in ("4k", "append") else float(report["mb_per_second"]))
    finally:
        for server in servers:
            server.kill()
            server.wait()


def measure_copies(label: str, directory: str) -> None:
    Path(directory, "source").write_bytes(os.urandom(COPY_LENGTH))
    start_time = time.monotonic()
    with open(f"{directory}/source") as source, open(f"{directory}/mnt/0/sent", "w") as destination:
        os.sendfile(destination.fileno(), source.fileno(), 0, COPY_LENGTH)
    copy_time = time.monotonic()
    run_shell(f"cp {directory}/source {directory}/mnt/0/copied")
    results[label]["sendfile"].append(COPY_LENGTH / 1e6 / (copy_time - start_time))
    results[label]["cp"].append(COPY_LENGTH / 1e6 / (time.monotonic() - copy_time))
    run_shell(f"cmp {directory}/source {directory}/mnt/1/sent")


def measure_binary(label: str, binary: str, case_names) -> None:
    directory = tempfile.mkdtemp(dir=TEMPORARY_DIRECTORY)
    try:
        run_shell(f"{binary} cluster start {directory} --nodes 6 --mounts 4", env=os.environ | {"NEREID_PROTOTYPE": label})
        for name in case_names:
            arguments, metric, factor, _ = CASES[name]
            if arguments:
                results[label][name].append(json.loads(run_shell(f"{RELEASE_BINARY} bench {arguments} --json {directory}/mnt/*"))[metric] * factor)
            else:
                measure_copies(label, directory)
    except subprocess.CalledProcessError:
        results[label]["failed"].append(1)
    finally:
        run_shell(f"{binary} cluster stop {directory}; rm -rf --one-file-system {directory}")


for _ in range(int(os.environ.get("RUN_COUNT", "3"))):
    measure_floors()
    measure_binary("release", RELEASE_BINARY, CASES)
    for variant in VARIANTS:
        prototype, _, selection = variant.partition(":")
        measure_binary(prototype, CANDIDATE_BINARY, selection.split(",") if selection else CASES)
print("4k: us; append: 1000/s, or us for the floor; others: MB/s")
for result_label, values_by_case in results.items():
    print(result_label, *(f"{name}={','.join(f'{value:.4g}' for value in values)}" for name, values in values_by_case.items()))
