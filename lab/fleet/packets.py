"""Times answers from packet in to packet out on a bidder's machine, which tells the bidder from the network."""

import gzip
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
IP_AND_TCP = struct.Struct("!2xH8x4s4sHHII")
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
    save_counts(capture, port, machine.out)


def save_counts(capture: Path, port: int, out: Path) -> None:
    counts = Counter(f"{second} {steps} {int(is_bid)}" for second, steps, is_bid in answers(capture, port))
    (out / "packets.json.gz").write_bytes(gzip.compress(json.dumps(counts, sort_keys=True).encode()))


def answers(capture: Path, port: int) -> Iterator[tuple[int, int, bool]]:
    """For each bid request: its second, the steps of time until its answer, and whether that had a bid."""
    # By the client's address and port, and the sequence number that ends the request. It is None once answered, since
    # either packet may be sent again.
    asked: dict[tuple[bytes, int, int], float | None] = {}
    with capture.open("rb") as file:
        file.seek(FILE_HEADER_BYTES)
        while header := file.read(PACKET_HEADER.size):
            seconds, micros, length, _ = PACKET_HEADER.unpack(header)
            now = seconds + micros / 1e6
            ip = file.read(length)[LINK_HEADER_BYTES:]
            total, source, destination, source_port, destination_port, sequence, ack = IP_AND_TCP.unpack_from(ip)
            payload_start = 20 + (ip[32] >> 4) * 4
            if destination_port == port and ip.startswith(b"POST", payload_start):
                asked.setdefault((source, source_port, (sequence + total - payload_start) % 2**32), now)
            elif ip.startswith(b"HTTP", payload_start) and (since := asked.get((destination, destination_port, ack))):
                asked[destination, destination_port, ack] = None
                steps = int((now - since) * 1000 * STEPS_PER_MILLISECOND)
                yield int(since), steps, ip.startswith(b"HTTP/1.1 200", payload_start)
