"""On a mount with a downlink of 16 Mbit/s, open blocks for long while page reads and remote writes of the file go on.

The control has no remote writes. Needs ip, nft and tc (htb).
"""
import os
import random
import threading
import time

from cluster_support import enter_network_namespace, run_check
from slow_link_read import limit_downlink

FILE_MIB, READER_COUNT, RUN_SECONDS, MAX_SECONDS = 128, 4, 33, 25


def check_open(cluster, is_control):
    writer, path = os.open(cluster.get_mount_path(0) / "file", os.O_WRONLY | os.O_CREAT), cluster.get_mount_path(1) / "file"
    os.write(writer, os.urandom(FILE_MIB << 20))
    limit_downlink(cluster, 1, "16mbit")
    durations, start_times = {}, {}

    def repeat_call(name, call):
        while True:
            start_times[name] = time.monotonic()
            call()
            durations[name].append(time.monotonic() - start_times[name])
            time.sleep(0.05)

    def read_pages(descriptor):
        with open(os.memfd_create("sink"), "rb") as sink:
            os.sendfile(sink.fileno(), descriptor, random.randrange(1, FILE_MIB - 4) << 20, 1 << 18)

    calls = {f"sendfile{index}": lambda reader=os.open(path, os.O_RDONLY): read_pages(reader) for index in range(READER_COUNT)}
    calls["open"] = lambda: os.close(os.open(path, os.O_RDONLY))
    if not is_control:
        calls["pwrite"] = lambda: os.pwrite(writer, os.urandom(8), 0)
    for name, call in calls.items():
        durations[name] = []
        threading.Thread(target=repeat_call, args=(name, call), daemon=True).start()
    time.sleep(RUN_SECONDS)
    longest = {name: max([*durations[name], time.monotonic() - start_times[name]]) for name in calls}
    return longest["open"] > MAX_SECONDS, "; ".join(f"{name}: {len(durations[name])} calls, longest {longest[name]:.1f} s" for name in calls)


enter_network_namespace()
run_check(check_open, "--nodes", 3, "--mounts", 2)
