"""What the checks of large spools share."""

import time
from collections import Counter
from types import SimpleNamespace
from typing import cast

from lib.check import in_parallel, require
from lib.client import JSON
from lib.cluster import Node, json_lines
from lib.exchange import Bid, bids_in
from lib.fixtures import request
from lib.fleet import Fleet
from lib.stress import pipeline


def many_bids(fleet: Fleet, name: str, count: int) -> list[Bid]:
    url, deadline = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}", time.monotonic() + 120
    imps = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(100)]
    bids: list[Bid] = []
    while len(bids) < count:
        bids += bids_in(fleet.client.call("POST", url, json_lines([request(name) | {"imp": imps}]), JSON))
        require(time.monotonic() < deadline, f"set-up: {name} got only {len(bids)} bids")
    return bids[:count]


def send(fleet: Fleet, bids: list[Bid], wins_a_second: int) -> Counter[str]:
    """Sends each win once, and counts the answers by status."""
    bidder = cast(Node, SimpleNamespace(bid_url=fleet.bidders[0].bid_address))
    began, at_once = time.monotonic(), wins_a_second // 10

    def part(start: int) -> Counter[str]:
        time.sleep(max(0, began + start / wins_a_second - time.monotonic()))
        return pipeline(bidder, [bid.notice() for bid in bids[start : start + at_once]])

    return sum(in_parallel(part, range(0, len(bids), at_once)), Counter())
