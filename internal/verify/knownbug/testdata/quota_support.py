"""Projects with byte quotas, and the ioctls of transactions, for clusters of cluster_support."""
import json
import time
from pathlib import Path

from cluster_support import Cluster

IOCTL_BEGIN, IOCTL_COMMIT, IOCTL_ABORT = 0x4E80, 0x4E81, 0x4E82
# Clients learn the usage of a project within about 3 s (docs/quotas.md).
PROPAGATION_SECONDS = 6


def set_quota(cluster: Cluster, limit_bytes: int) -> Path:
    """Limits /project, which it creates if necessary, and returns its path on mount 0."""
    project = cluster.get_mount_path(0) / "project"
    project.mkdir(exist_ok=True)
    cluster.run_checked_command("quota", "set", "nereid:/project", "--bytes", limit_bytes)
    time.sleep(PROPAGATION_SECONDS)
    return project


def list_projects(cluster: Cluster) -> dict[str, dict]:
    """Returns the entries of `quota list` by path."""
    return {project["path"]: project for project in json.loads(cluster.run_checked_command("quota", "list", "--json"))["projects"]}
