"""What the checks of orders share."""

import itertools
import json
import time
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from lib.ledger_rig import Rig
from lib.check import Failure, Json, eventually, in_parallel
from lib.cluster import Cluster, Node
from lib.fixtures import request
from lib.money import ask, deliver

ONE_LEDGER = ["--ledgers", "1"]


def shard_of(name: str, shards: int) -> int:
    crc = 0xFFFFFFFF
    for byte in name.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF) % shards


def name_in(shard: int, shards: int, stem: str) -> str:
    return next(name for n in itertools.count() if shard_of(name := f"{stem}{n}", shards) == shard)


def bids_of(
    cluster: Cluster, name: str, most: int, quiet_s: float = 5, bidder: Node | None = None, imp: Json | None = None
) -> list[Json]:
    """Asks until the campaign has made so many bids, or none for a while."""
    bids: list[Json] = []
    last = time.monotonic()
    while len(bids) < most and time.monotonic() - last < quiet_s:
        if more := ask(cluster, bidder or cluster.bidders[0], request(name, imp)):
            bids += more
            last = time.monotonic()
        else:
            time.sleep(0.02)
    return bids


def bill(cluster: Cluster, bids: list[Json], bidder: Node | None = None) -> None:
    """Each bid wins at its own price."""
    in_parallel(lambda bid: deliver(cluster, bidder or cluster.bidders[0], bid, str(bid["price"])), bids, 16)


def buy(cluster: Cluster, name: str, most: int, quiet_s: float = 5, bidder: Node | None = None) -> int:
    bids = bids_of(cluster, name, most, quiet_s, bidder)
    bill(cluster, bids, bidder)
    return len(bids)


def rows(cluster: Cluster, path: str) -> list[Json]:
    return [json.loads(line) for line in cluster.api("GET", path).body.splitlines() if line.strip()]


def charged(cluster: Cluster, *names: str) -> Decimal:
    return sum((win["charged"] for name in names for win in cluster.wins(name)), Decimal(0))


def two_zones() -> tuple[str, str]:
    """A western and an eastern zone that are now on different dates, and whose dates last half an hour more."""
    now = datetime.now(UTC)

    def date(hours: int, later: int = 0) -> object:
        return (now + timedelta(hours=hours, minutes=later)).date()

    steady = [hours for hours in range(-12, 15) if date(hours) == date(hours, 30)]
    west, east = next(pair for pair in itertools.pairwise(steady) if date(pair[0]) != date(pair[1]))
    return tuple(f"Etc/GMT{-hours:+d}" if hours else "UTC" for hours in (west, east))


def part_leaders(made: Rig) -> tuple[Node, Node, Node]:
    """Pauses the leader until the two shards have different leaders. Returns those, and the third node."""
    for _ in range(30):
        first = made.leader()
        second = eventually(lambda: made.view(first, 1).get("leader"), 30)
        if second and second != first.name:
            return first, made.node(second), made.others(first, made.node(second))[0]
        with first.frozen():
            time.sleep(3)
        time.sleep(1)
    raise Failure("setup: one node keeps leading both shards")
