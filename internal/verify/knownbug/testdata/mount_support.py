import os, subprocess, time
def start_mount(cluster, path, prefix=(), flags=()):
    """Starts 'nereid mount' on path behind the command prefix, and returns its process when it is ready."""
    log_path = cluster.work_directory / f"mount-{time.monotonic_ns()}.log"
    process = subprocess.Popen([*prefix, cluster.binary_path, "mount", "--config", cluster.directory / "client.toml", *flags, path], stderr=log_path.open("w"))
    process.log_path, deadline = log_path, time.monotonic() + 20
    while "msg=ready" not in log_path.read_text():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(log_path.read_text())
        time.sleep(0.02)
    return process
