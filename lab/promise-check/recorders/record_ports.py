"""Ports for the processes that a recorder adds to a cluster."""

import random
import socket
from contextlib import suppress

# Above those that the kernel hands out, of which another program could get one while its node is not running.
PORTS = range(61_000, 65_536)


def free_ports(count: int) -> list[int]:
    ports: set[int] = set()
    while len(ports) < count:
        with suppress(OSError), socket.create_server(("127.0.0.1", random.choice(PORTS))) as probe:
            ports.add(probe.getsockname()[1])
    return list(ports)
