"""Times a sample of answers from packet in to packet out on a bidder's machine, which tells it from the network."""

import gzip
import json
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from statistics import median_high

from capture import Capture, Packet
from machine import Machine

# By the client's port. Linux gives those even numbers, so the masks take one connection in 16, or in 64.
SAMPLED = "(tcp dst portrange {0}-{1} and tcp[0:2] & {2} = 0) or (tcp src portrange {0}-{1} and tcp[2:2] & {2} = 0)"
FEW_BIDDERS, FEW_MASK, MANY_MASK = 4, 30, 126
# TLS hides all but sizes. Bid requests and bids are larger than this, and notices and no-bids are smaller.
LEAST_BYTES = 400
# The second carries the session's ticket.
HANDSHAKE_ANSWERS = 2
STEPS_PER_MILLISECOND = 10


def save_sample(machine: Machine) -> None:
    if not machine.nodes("bidder"):
        return
    capture = Capture.of(machine)
    ports = capture.ports
    sampled = SAMPLED.format(ports[0], ports[-1], FEW_MASK if len(ports) <= FEW_BIDDERS else MANY_MASK)
    timed = answers(capture.read(dict.fromkeys(capture.files(), sampled)), machine.plan.https)
    counts = Counter(f"{second} {steps} {int(is_bid)}" for second, steps, is_bid in timed)
    (machine.out / "packets.json.gz").write_bytes(gzip.compress(json.dumps(counts, sort_keys=True).encode()))


@dataclass
class Connection:
    # By the sequence number that ends a packet. It is None once answered, since either packet may be sent again.
    asked: dict[int, int | None] = field(default_factory=dict)
    sizes: list[int] = field(default_factory=list)
    timed: list[tuple[int, int, bool]] = field(default_factory=list)

    def add(self, packet: Packet) -> None:
        if packet.is_inbound:
            self.asked.setdefault(packet.end, packet.micros)
            self.sizes.append(packet.size)
        elif since := self.asked.get(packet.ack):
            self.asked[packet.ack] = None
            steps = (packet.micros - since) * STEPS_PER_MILLISECOND // 1000
            self.timed.append((since // 10**6, steps, packet.size >= LEAST_BYTES))


def answers(packets: Iterable[Packet], https: bool) -> Iterator[tuple[int, int, bool]]:
    """For each bid request: its second, the steps of time until its answer, and whether that had a bid."""
    connections: list[Connection] = []
    latest: dict[object, Connection] = {}
    for packet in packets:
        connection = latest.get(packet.connection)
        # A client may use its port again, and then its bytes follow no others.
        if not connection or packet.is_inbound and connection.asked.keys().isdisjoint((packet.sequence, packet.end)):
            connection = latest[packet.connection] = Connection()
            connections.append(connection)
        connection.add(packet)
    first = HANDSHAKE_ANSWERS if https else 0
    for connection in connections:
        if connection.timed[first:] and median_high(connection.sizes) >= LEAST_BYTES:
            yield from connection.timed[first:]
