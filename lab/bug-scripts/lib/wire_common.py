"""steer.py with its bidders listed by name, as in its example file, and two name servers in the balancer's namespace.
"""

import socket
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from lib.check import child
from lib.cluster import Node
from lib.wire import port_of
from lib.wire_network import BALANCER, BIDS, NEAR, NOTICES, SHIPPED, Network, enter, inside


class NameServer:
    """Gives every name the bidders' address, unless it is `silent`."""

    def __init__(self, net: Network, address: str) -> None:
        self.address, self.silent = address, False
        with inside(net.balancer):
            self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            wants_ipv4 = question[-4:-2] == b"\0\1"
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton(NEAR) if wants_ipv4 else b""
            head = query[:2] + b"\x81\x80\0\1\0" + bytes([wants_ipv4]) + b"\0\0\0\0"
            if not self.silent:
                self.socket.sendto(head + question + record, asker)


@contextmanager
def steering_by_name(net: Network, servers: Sequence[NameServer], near: Sequence[Node], dead_far: int = 0) -> Iterator:
    """It has its own resolv.conf, with the resolver's default time limits. Nothing listens for the far bidders."""
    entry = '{{host = "{}.fleet.example", bid_port = {}, http_port = {}}}'
    here = ", ".join(entry.format(each.name, port_of(each.bid_url), port_of(each.url)) for each in near)
    there = ", ".join(entry.format(f"far-{number}", 1, 1) for number in range(dead_far))
    file, resolver = net.cluster.scratch / "steer.toml", net.cluster.scratch / "resolv.conf"
    file.write_text(f'bids = "{BALANCER}:{BIDS}"\nnotices = "{BALANCER}:{NOTICES}"\nnear = [{here}]\nfar = [{there}]\n')
    resolver.write_text("".join(f"nameserver {each.address}\n" for each in servers))
    script = f"mount --bind {resolver} /etc/resolv.conf && exec {sys.executable} {SHIPPED / 'steer.py'} {file}"
    with (net.cluster.scratch / "steer.log").open("a") as log:
        with child(*enter(net.balancer), "unshare", "--mount", "sh", "-c", script, stderr=log) as process:
            yield process
