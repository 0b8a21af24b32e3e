"""Times answers from packet in to packet out on a bidder's machine, which tells the bidder from the network."""

import json
import shutil
import struct
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from machine import Machine

# One connection in 16, by its client's port, and only packets with a payload.
SAMPLED = "((tcp dst port {0} and tcp[0:2] & 30 = 0) or (tcp src port {0} and tcp[2:2] & 30 = 0)) and ip[2:2] > 64"
FILE_HEADER_BYTES = 24
PACKET_HEADER = struct.Struct("<IIII")
LINK_HEADER_BYTES = 20
STEPS_PER_MILLISECOND = 10


@contextmanager
def timed(machine: Machine) -> Iterator[None]:
    """Needs tcpdump, and plain HTTP, in which a bid request can be told from a notice."""
    bidders = machine.nodes("bidder")
    if not bidders or machine.plan.https or not shutil.which("tcpdump"):
        yield
        return
    port = bidders[0].port
    capture = machine.data / "packets.pcap"
    options = "-Z root -i any -y LINUX_SLL2 -s 100 -B 32768 -w".split()
    tcpdump = machine.start("tcpdump", ["tcpdump", *options, str(capture), SAMPLED.format(port)])
    yield
    tcpdump.terminate()
    machine.finish("tcpdump", tcpdump)
    counts = Counter(f"{second} {int(millis * STEPS_PER_MILLISECOND)}" for second, millis in answers(capture, port))
    (machine.out / "packets.json").write_text(json.dumps(counts))


def answers(capture: Path, port: int) -> Iterator[tuple[int, float]]:
    """For each bid request, the second of its first packet, and the milliseconds until its answer's first."""
    asked: dict[tuple[bytes, int], float] = {}
    with capture.open("rb") as file:
        file.seek(FILE_HEADER_BYTES)
        while header := file.read(PACKET_HEADER.size):
            seconds, micros, length, _ = PACKET_HEADER.unpack(header)
            now = seconds + micros / 1e6
            ip = file.read(length)[LINK_HEADER_BYTES:]
            source, destination, source_port, destination_port = struct.unpack_from("!4s4sHH", ip, 12)
            payload_start = 20 + (ip[32] >> 4) * 4
            if destination_port == port and ip.startswith(b"POST", payload_start):
                asked.setdefault((source, source_port), now)
            elif ip.startswith(b"HTTP", payload_start) and (destination, destination_port) in asked:
                since = asked.pop((destination, destination_port))
                yield int(since), (now - since) * 1000
