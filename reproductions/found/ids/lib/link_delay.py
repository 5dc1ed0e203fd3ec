"""Delays the traffic to the nodes' peer ports. Needs nftables."""

import asyncio
import functools
import subprocess
import threading

PROXY_PORT_OFFSET = 2000


class LinkDelay:
    """Create it before the nodes start. delay_s applies to each direction, and can be changed."""

    def __init__(self, peer_ports):
        self.delay_s = 0
        self.tasks = set()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        rules = ["add table ip proxy", "add chain ip proxy output { type nat hook output priority -100; }"]
        for port in peer_ports:
            rules.append(f"add rule ip proxy output ip saddr 127.0.0.1 tcp dport {port} redirect to :{port + PROXY_PORT_OFFSET}")
            server = asyncio.start_server(functools.partial(self.serve_connection, port), "127.0.0.1", port + PROXY_PORT_OFFSET)
            asyncio.run_coroutine_threadsafe(server, self.loop).result()
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)

    async def serve_connection(self, port, reader, writer):
        self.tasks.add(asyncio.current_task())
        try:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port, local_addr=("127.0.0.2", 0))
        except OSError:
            writer.close()
            return
        await asyncio.gather(self.forward_bytes(reader, node_writer), self.forward_bytes(node_reader, writer), return_exceptions=True)

    async def forward_bytes(self, reader, writer):
        send_time = 0
        try:
            while data := await reader.read(1 << 16):
                # Strictly increasing times keep the chunks in order.
                send_time = max(send_time + 1e-6, self.loop.time() + self.delay_s)
                self.loop.call_at(send_time, lambda chunk=data: writer.is_closing() or writer.write(chunk))
        finally:
            self.loop.call_at(send_time + 1e-6, writer.close)
