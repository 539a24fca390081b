"""Runs load/main.go against nodes with CPU quotas, for clusters of cluster_support. Needs Go and the cgroup CPU controller."""
import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster_support import Cluster
from operator_cluster import SetupError

PERIOD_SECONDS = 5
# Far below the election timeout of 400 ms.
QUOTA_PERIOD_MICROSECONDS = 20_000
CGROUP_ROOT = Path("/sys/fs/cgroup")


@contextlib.contextmanager
def limit_cpu(process_id: int, core_count: float) -> Iterator[None]:
    quota = round(core_count * QUOTA_PERIOD_MICROSECONDS)
    entries = [line.split(":", 2) for line in Path(f"/proc/{process_id}/cgroup").read_text().splitlines()]
    paths = {controller: path.lstrip("/") for _, controllers, path in entries for controller in controllers.split(",")}
    if "cpu" in paths:
        parent = original_group = CGROUP_ROOT / "cpu" / paths["cpu"]
        settings = {"cpu.cfs_period_us": QUOTA_PERIOD_MICROSECONDS, "cpu.cfs_quota_us": quota}
    else:
        parent, original_group = CGROUP_ROOT, CGROUP_ROOT / paths[""]
        settings = {"cpu.max": f"{quota} {QUOTA_PERIOD_MICROSECONDS}"}
    group = parent / f"nereid-{process_id}"
    group.mkdir()
    try:
        for name, value in {**settings, "cgroup.procs": process_id}.items():
            (group / name).write_text(str(value))
        yield
    finally:
        (original_group / "cgroup.procs").write_text(str(process_id))
        group.rmdir()


def run_load(cluster: Cluster, flags: list[str], core_counts: dict[str, float], duration_seconds: int) -> list[dict]:
    """Returns the summary of each period. The quotas of core_counts, by member, apply once the clients are connected."""
    program_path = cluster.directory / "load"
    subprocess.run(["go", "build", "-o", program_path, "."], cwd=Path(__file__).parent / "load", check=True)
    environment = {**os.environ, "NEREID_CONFIG": str(cluster.directory / "client.toml"), "GOMAXPROCS": "4"}
    with contextlib.ExitStack() as cleanup:
        log_file = cleanup.enter_context(open(cluster.directory / "log/load.log", "w"))
        process = subprocess.Popen([program_path, *flags], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file, text=True)
        cleanup.callback(process.kill)
        if process.stdout.readline() != "ready\n":
            raise SetupError(f"the load program has exited: {cluster.read_log('load')[-500:]}")
        for member, core_count in core_counts.items():
            cleanup.enter_context(limit_cpu(cluster.get_process_id(member), core_count))
        process.stdin.close()
        return [json.loads(process.stdout.readline()) for _ in range(duration_seconds // PERIOD_SECONDS)]
