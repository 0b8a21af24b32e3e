"""Finds the packets of each late bid in its machine's capture, and says whether it left that machine late."""

import gzip
import json
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass
from pathlib import Path

from capture import Capture, Packet
from machine import Machine, get_when_ready
from plan import ALLOWANCE_MILLIS, FILES_PORT

MOST_TRACED = 300
MOST_PRINTED = 30
MOST_PACKETS_KEPT = 12
# Between the clocks of two machines.
SKEW_MICROS = 1_000_000

LEFT_LATE = "LEFT LATE"
HELD_BY_GENERATOR = "left in time, and the generator held the request"
HELD_BY_NETWORK = "left in time, and the network held it or its request"
NOT_CAPTURED = "not captured"


@dataclass(frozen=True)
class LateBid:
    """As its generator names it, which read the answer's time from the kernel's receive stamp."""

    generator: int
    bids: list[str]
    bidder_host: str
    bidder_port: int
    generator_port: int
    request_bytes: int
    answer_bytes: int
    tmax_millis: int
    due_micros: int
    sent_micros: int
    written_micros: int
    answered_micros: int

    @property
    def is_sure(self) -> bool:
        """Otherwise it depends on when a stalled write took place, and the audit calls it undecided."""
        return self.answered_micros - self.written_micros > self.tmax_millis * 1000

    @property
    def span(self) -> range:
        return range(self.sent_micros - SKEW_MICROS, self.answered_micros + SKEW_MICROS)


@dataclass(frozen=True)
class Trace:
    bid: LateBid
    verdict: str
    # When the request's first byte came in, and the answer's last byte first went out.
    in_micros: int = 0
    out_micros: int = 0
    # Each as its microseconds after the first, its direction, and the first and end byte of its message.
    packets: tuple[str, ...] = ()


def parse(generator: int, lines: bytes) -> list[LateBid]:
    return [LateBid(generator, **json.loads(line)) for line in lines.splitlines()]


def publish(machine: Machine) -> None:
    """Offers this machine's generators' late bids to the bidders' machines, and counts them."""
    counts = {}
    for generator in machine.plan.generators():
        if generator.host == machine.host:
            name = f"late-{generator.number}.jsonl"
            file = machine.data / f"generator-{generator.number}" / name
            file.touch()
            (machine.served / name).symlink_to(file)
            sure = [bid.is_sure for bid in parse(generator.number, file.read_bytes()) for _ in bid.bids]
            counts[generator.number] = {"late": sum(sure), "undecided": len(sure) - sum(sure)}
    (machine.out / "late-counts.json").write_text(json.dumps(counts))


def save_traces(machine: Machine) -> None:
    if not machine.nodes("bidder"):
        return
    bids = []
    for generator in machine.plan.generators():
        if any(bidder.host == machine.host for bidder in generator.bidders):
            lines = get_when_ready(f"http://{generator.host}:{FILES_PORT}/late-{generator.number}.jsonl")
            bids += [bid for bid in parse(generator.number, lines) if bid.bidder_host == machine.host]
    bids.sort(key=lambda bid: (not bid.is_sure, bid.sent_micros))
    traces = trace_all(Capture.of(machine), bids[:MOST_TRACED])
    (machine.out / "late-bids.json.gz").write_bytes(gzip.compress(json.dumps([asdict(t) for t in traces]).encode()))


def trace_all(capture: Capture, bids: list[LateBid]) -> list[Trace]:
    filters = {}
    for file, span in capture.spans().items():
        if ports := {bid.generator_port for bid in bids if bid.span.start < span.stop and span.start < bid.span.stop}:
            filters[file] = " or ".join(f"tcp port {port}" for port in ports)
    by_ports = defaultdict(list)
    for packet in capture.read(filters):
        by_ports[packet.connection[1:]].append(packet)
    return [trace(bid, by_ports[bid.generator_port, bid.bidder_port]) for bid in bids]


def trace(bid: LateBid, packets: list[Packet]) -> Trace:
    """A connection carries one request at a time, and an answer's packets acknowledge its last byte."""
    span = bid.span
    packets = sorted(packet for packet in packets if packet.micros in span)
    outbound = defaultdict(list)
    for packet in packets:
        if not packet.is_inbound:
            outbound[packet.connection, packet.ack].append(packet)
    # Of the exchanges that have both its sizes, it is the one nearest in time.
    found = []
    for first in filter(lambda packet: packet.is_inbound, packets):
        answer = outbound[first.connection, (first.sequence + bid.request_bytes) % 2**32]
        last = next((packet for packet in answer if (packet.end - first.ack) % 2**32 == bid.answer_bytes), None)
        if last:
            found.append((abs(first.micros - bid.sent_micros) + abs(last.micros - bid.answered_micros), first, last))
    if not found:
        return Trace(bid, NOT_CAPTURED)
    _, first, last = min(found)
    request = [p for p in packets if p.is_inbound and (p.connection, p.ack) == (first.connection, first.ack)]
    arrived = next(p.micros for p in request if p.sequence == first.sequence)
    if last.micros - arrived > (bid.tmax_millis - ALLOWANCE_MILLIS) * 1000:
        verdict = LEFT_LATE
    else:
        verdict = HELD_BY_NETWORK if bid.is_sure else HELD_BY_GENERATOR

    def describe(packet: Packet) -> str:
        way, origin = ("in", first.sequence) if packet.is_inbound else ("out", first.ack)
        start = (packet.sequence - origin) % 2**32
        return f"{packet.micros - arrived} {way} {start}:{start + packet.size}"

    kept = sorted(request + outbound[last.connection, last.ack])[:MOST_PACKETS_KEPT]
    return Trace(bid, verdict, arrived, last.micros, tuple(map(describe, kept)))


def print_report(folders: list[Path]) -> None:
    print_captures([json.loads(file.read_text()) for folder in folders for file in folder.glob("capture.json")])
    counts = {
        f"generator {number} on {folder.name}": count
        for folder in folders
        for file in folder.glob("late-counts.json")
        for number, count in json.loads(file.read_text()).items()
    }
    late, undecided = (sum(count[kind] for count in counts.values()) for kind in ("late", "undecided"))
    if counts:
        print(
            f"{len(counts)} generators had {late:,} late bids, and {undecided:,} that their own stalls left undecided."
        )
    for generator, count in counts.items():
        if any(count.values()):
            print(f"  {generator}: {count['late']:,} late, {count['undecided']:,} undecided")
    traces = [
        (Trace(**fields | {"bid": LateBid(**fields["bid"])}), int((folder / "start").read_text()))
        for folder in folders
        for file in folder.glob("late-bids.json.gz")
        for fields in json.loads(gzip.decompress(file.read_bytes()))
    ]
    verdicts = Counter(found.verdict for found, _ in traces for _ in found.bid.bids)
    verdicts["not looked up"] = late + undecided - verdicts.total()
    for verdict, number in (+verdicts).items():
        print(f"  {number:,} {verdict}")
    traces.sort(key=lambda pair: (pair[0].verdict != LEFT_LATE, not pair[0].bid.is_sure))
    for found, start in traces[:MOST_PRINTED]:
        print(f"  Second {found.bid.sent_micros / 1e6 - start:.3f}, {story(found)}")


def story(found: Trace) -> str:
    bid = found.bid
    times = {"due": bid.due_micros, "written": bid.written_micros, "received": bid.answered_micros}
    if found.packets:
        times |= {"in": found.in_micros, "out": found.out_micros}
    steps = ", ".join(
        f"{name} {(times[name] - bid.sent_micros) / 1000:.2f}" for name in sorted(times, key=times.__getitem__)
    )
    return (
        f"{bid.bidder_host}:{bid.bidder_port}, tmax {bid.tmax_millis}: {found.verdict}."
        f" In ms from the send: {steps}. Packets, in µs: {'; '.join(found.packets) or 'none'}"
    )


def print_captures(captures: list[dict[str, float]]) -> None:
    if captures:
        cores, captured, dropped, deleted = (
            sum(capture[name] for capture in captures) for name in ("cores", "captured", "dropped", "deleted")
        )
        print(
            f"tcpdump took {cores:.3f} cores on {len(captures)} machines. It kept {captured:,} packets and dropped"
            f" {dropped:,}, and {deleted} of its files were deleted for room."
        )
