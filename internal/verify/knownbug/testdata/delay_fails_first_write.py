"""With DELAY_SECONDS (default 0.3) in each direction, one mount writes a file and another opens and reads it. The control adds no delay."""
import asyncio
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import enter_network_namespace, run_nft
from operator_cluster import Cluster, log_message, run_main

DELAY_SECONDS, OVERLOAD_SECONDS = float(os.environ.get("DELAY_SECONDS", 0.3)), 50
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


def check(binary_path: str, is_control: bool) -> tuple[bool, str]:
    global current_delay_seconds
    with Cluster(binary_path) as cluster:
        run_nft("add table ip proxy; add chain ip proxy output { type nat hook output priority -100; }")
        for index in range(3):
            host = f"{cluster.subnet}.{index + 1}"
            run_nft(f"add rule ip proxy output meta mark != 1 ip daddr {host} tcp dport {cluster.port} redirect to :{10000 + index}")
            threading.Thread(target=asyncio.run, args=(run_proxy(host, cluster.port, 10000 + index),), daemon=True).start()
        cluster.create(3)
        mount_path = cluster.start_mount(0)
        remote_path = cluster.start_mount(1)
        descriptors = [os.open(mount_path / str(index), os.O_RDWR | os.O_CREAT) for index in range(4)]
        time.sleep(3)
        current_delay_seconds = 0 if is_control else DELAY_SECONDS
        deadline = time.time() + OVERLOAD_SECONDS

        def count_errors(index: int) -> int:
            results, error_count = [], 0
            while time.time() < deadline:
                for name, call in (("write", lambda: os.pwrite(descriptors[index], bytes(100), 0)), ("read", (remote_path / str(index)).read_bytes)):
                    start_time = time.time()
                    try:
                        call()
                        if time.time() - start_time > 0.5:
                            results.append(f"{name}:{time.time() - start_time:.1f}")
                    except OSError as error:
                        error_count += 1
                        results.append(f"{name}:{time.time() - start_time:.1f}:{error}")
                time.sleep(0.1)
            log_message(*results)
            return error_count

        with ThreadPoolExecutor(4) as pool:
            error_count = sum(pool.map(count_errors, range(4)))
        current_delay_seconds = 0
        return error_count > 0, f"{error_count} calls failed"


enter_network_namespace()
run_main(check)
