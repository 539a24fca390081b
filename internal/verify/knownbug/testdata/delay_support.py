"""Delays the connections to three nodes by current_delay_seconds in each direction, in a private network namespace."""
import asyncio
import socket
import threading

from cluster_support import run_nft
from operator_cluster import Cluster

current_delay_seconds = 0.0


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop, due_time, data = asyncio.get_running_loop(), 0.0, b"-"
    while data:
        try:
            data = await reader.read(1 << 20)
        except OSError:
            data = b""
        due_time = max(due_time + 1e-6, loop.time() + current_delay_seconds)
        loop.call_at(due_time, lambda data=data: writer.is_closing() or (writer.write(data) if data else writer.close()))


async def run_proxy(host: str, port: int, proxy_port: int) -> None:
    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target = socket.socket()
        target.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if target.connect_ex((host, port)) != 0:
            return writer.close()
        target_reader, target_writer = await asyncio.open_connection(sock=target)
        await asyncio.gather(copy_with_delay(reader, target_writer), copy_with_delay(target_reader, writer))

    await (await asyncio.start_server(forward_connection, "127.0.0.1", proxy_port)).serve_forever()


def start_proxies(cluster: Cluster, match: str = "") -> None:
    """match is an nftables expression that selects the connections."""
    run_nft("add table ip proxy; add chain ip proxy output { type nat hook output priority -100; }")
    for index in range(3):
        host = f"{cluster.subnet}.{index + 1}"
        run_nft(f"add rule ip proxy output meta mark != 1 {match} ip daddr {host} tcp dport {cluster.port} redirect to :{10000 + index}")
        threading.Thread(target=asyncio.run, args=(run_proxy(host, cluster.port, 10000 + index),), daemon=True).start()
