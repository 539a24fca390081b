"""A read of 4 MiB through a downlink of 2.5 Mbit/s gives EIO. The control does not limit the link. Needs ip, nft and tc (htb)."""
import os
import subprocess
import time

from cluster_support import enter_network_namespace, get_group_id, run_check, run_nft

FILE_BYTES, READ_BYTES = int(os.environ.get("FILE_MIB", 4)) << 20, int(os.environ.get("READ_MIB", 4)) << 20
LINK_RATE = os.environ.get("LINK_RATE", "2500kbit")


def limit_downlink(cluster, index, rate):
    """Limits the packets to mount index to rate. Other traffic matches no class, and is not limited."""
    for command in ("ip link set lo mtu 1500 gso_max_size 3000", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:10 htb rate {rate} burst 16k cburst 16k quantum 1500",
                    "tc qdisc add dev lo parent 1:10 bfifo limit 48k"):
        subprocess.run(command.split(), check=True)
    run_nft(f"add rule inet faults output meta skgid {get_group_id('mount', index)} ct mark set 7")
    run_nft("add rule inet faults output ct mark 7 ct direction reply meta priority set 0x10010")
    cluster.restart_with_group("mount", index)


def get_sent_bytes():
    return int(subprocess.check_output("tc -s class show dev lo".split(), text=True).partition("Sent ")[2].split()[0])


def check_read(cluster, is_control):
    data = os.urandom(FILE_BYTES)
    (cluster.get_mount_path(0) / "file").write_bytes(data)
    limit_downlink(cluster, 1, "10gbit" if is_control else LINK_RATE)
    descriptor, results = os.open(cluster.get_mount_path(1) / "file", os.O_RDWR), []
    for offset in range(0, FILE_BYTES, READ_BYTES):
        start_time = time.monotonic()
        try:
            outcome = "correct" if os.pread(descriptor, READ_BYTES, offset) == data[offset:offset + READ_BYTES] else "wrong bytes"
        except OSError as error:
            outcome = error.strerror
        results.append((outcome, round(time.monotonic() - start_time, 1)))
        if outcome != "correct":
            break
    causes = [line.partition("error=")[2][:160] for line in cluster.read_log("mount-1").splitlines() if "request failed" in line]
    return outcome != "correct", f"reads (result, seconds): {results}; the link carried {get_sent_bytes() / 2**20:.1f} MiB; {causes[:1]}"


if __name__ == "__main__":
    enter_network_namespace()
    run_check(check_read, "--nodes", 3, "--mounts", 2)
