"""A local cluster in private network and mount namespaces, for directed tests."""
import contextlib, os, shutil, subprocess, sys, tempfile, time

def enter_namespaces():
    if not os.environ.get("NEREID_HAS_NAMESPACES"):
        os.environ["NEREID_HAS_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, "-u"] + sys.argv)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

class Cluster:
    def __init__(self, node_count=3, mount_count=2, disk_mebibytes=0, flags=()):
        self.binary, self.node_count, self.mount_count = os.path.abspath(sys.argv[1]), node_count, mount_count
        self.disk_mebibytes, self.flags, self.directory = disk_mebibytes, flags, tempfile.mkdtemp()
        self.mounts = [f"{self.directory}/mnt/{index}" for index in range(mount_count)]
        self.disks = [f"{self.directory}/node/{index}" for index in range(node_count)]
        self.start_time = time.monotonic()

    def run_command(self, *arguments, timeout=120):
        return subprocess.run(["timeout", str(timeout), self.binary, *map(str, arguments)], text=True, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, env=dict(os.environ, NEREID_CONFIG=self.directory + "/client.toml"))

    def control_cluster(self, verb, *arguments):
        result = self.run_command("cluster", verb, self.directory, *arguments)
        if result.returncode:
            self.log_message("cluster", verb, "failed:", result.stdout[-1500:])
        return result.returncode == 0

    def log_message(self, *values):
        print(f"{time.monotonic() - self.start_time:6.1f}", *values, flush=True)

    def get_free_mebibytes(self):
        return [round(shutil.disk_usage(disk).free / 2**20, 1) for disk in self.disks]

    def __enter__(self):
        for disk in self.disks if self.disk_mebibytes else ():
            os.makedirs(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_mebibytes}m", "tmpfs", disk], check=True)
        if not self.control_cluster("start", "--debug", "--nodes", self.node_count, "--mounts", self.mount_count, *self.flags):
            self.__exit__()
            sys.exit(2)
        return self

    def __exit__(self, *_):
        self.control_cluster("stop")
        if os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(self.directory + "/log", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        for disk in self.disks if self.disk_mebibytes else ():
            subprocess.run(["umount", "-l", disk])
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])

def fill_cluster(directory):
    """Write files until writes of each size give ENOSPC."""
    os.makedirs(directory, exist_ok=True)
    index = len(os.listdir(directory))
    for size in (8 << 20, 1 << 20, 256 << 10):
        data = os.urandom(size)
        with contextlib.suppress(OSError):
            while True:
                index += 1
                with open(f"{directory}/{index}", "wb", buffering=0) as file:
                    file.write(data)
