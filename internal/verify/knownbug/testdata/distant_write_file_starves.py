"""K29 remains for Client.WriteFile: a client with a round trip of 10 ms cannot replace a name that three others keep replacing.

With --control, the others replace another name. Needs ip and nft. See client_support.py for the client's build.
"""
import asyncio
import contextlib
import os
import subprocess
import time

from client_support import start_client
from cluster_support import enter_network_namespace, run_check, run_nft

FIRST_PROXY_PORT, DELAY_SECONDS, DISTANT_GROUP_ID, CALL_COUNT = 10000, 0.005, 43000, 4
MODE = os.environ.get("MODE", "write")


async def copy_with_delay(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(DELAY_SECONDS, writer.write, data)
    loop.call_later(DELAY_SECONDS, writer.close)


async def serve_proxies(ports):
    for index, port in enumerate(ports):
        async def handle_connection(client_reader, client_writer, port=port):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_with_delay(client_reader, node_writer), copy_with_delay(node_reader, client_writer))
        await asyncio.start_server(handle_connection, "127.0.0.1", FIRST_PROXY_PORT + index)
    await asyncio.Event().wait()


def check_replacements(cluster, is_control):
    ports = [int(address.rpartition(":")[2]) for address in cluster.list_node_addresses()]
    if os.fork() == 0:
        try:
            asyncio.run(serve_proxies(ports))
        finally:
            os._exit(0)
    run_nft("add chain inet faults redirection { type nat hook output priority -100; }")
    for index, port in enumerate(ports):
        run_nft(f"add rule inet faults redirection meta skgid {DISTANT_GROUP_ID} tcp dport {port} redirect to :{FIRST_PROXY_PORT + index}")
    for _ in range(3):
        start_client(cluster, MODE, "/other" if is_control else "/status", 1)
    time.sleep(1)
    client = start_client(cluster, MODE, "/status", 1, subprocess.PIPE, DISTANT_GROUP_ID)
    assert client.stdout.readline() == "ready\n"
    results = []
    while len(results) < CALL_COUNT and all(result.endswith("<nil>") for result in results):
        results.append(client.stdout.readline().strip())
    return not results[-1].endswith("<nil>"), (
        f"calls (seconds, error): {results}; status --check exits with {cluster.run_command('status', '--check').returncode}")


enter_network_namespace()
run_check(check_replacements, "--nodes", 3, "--mounts", 1)
