"""Every bid request must get a bid or an explicit no-bid, and not a closed connection (B1).

An HTTPS bidder is stopped while it answers, and a large bid meets a client that reads late.
With --control neither happens.
"""

import random
import time
from contextlib import nullcontext

from lib.check import require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

LARGE = campaign("c", creatives=[banner(markup="<p>" + "x" * 20_000 + "</p>")])
PAUSES = 150
STALLED_SENDS = 1  # a busy machine may pause the bidder by itself


def stopped_over_https() -> None:
    with local_cluster(regions=1, rtt="0", options=["--https", "--bidder-threads", "1"]) as cluster:
        cluster.create([LARGE])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 3000)
        port, closed = port_of(bidder.bid_url), 0
        wires = [Wire(port, tls=True) for _ in range(100)]
        for _ in range(PAUSES):
            requests = [bid_request(bidder, "c", tmax=80) for _ in wires]
            with bidder.frozen():  # so that it finds them all at once
                list(map(Wire.send, wires, requests))
            time.sleep(random.uniform(0, 0.002))
            with nullcontext() if CONTROL else bidder.frozen():
                time.sleep(0.08)
            statuses = [wire.answer().status for wire in wires]
            closed += statuses.count(0)
            wires = [wire if status else Wire(port, tls=True) for wire, status in zip(wires, statuses)]
            time.sleep(0.02)
    require(closed <= STALLED_SENDS, f"{closed} connections ended with no answer in {PAUSES} pauses")


def part_sent_bid() -> None:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([LARGE])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 3000)
        statuses = late_reader(bidder)
    require(set(statuses) <= {200, 204}, f"{statuses.count(0)} of {len(statuses)} requests got no whole answer")


def late_reader(bidder) -> list[int]:
    imps = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(128)]
    statuses = []
    for _ in range(5):
        wire = Wire(port_of(bidder.bid_url), receive_bytes=65536)
        wire.send(bid_request(bidder, "c", tmax=5000 if CONTROL else 200, imps=imps) * 2)
        time.sleep(0.5)
        statuses += [wire.answer().status, wire.answer().status]
    return statuses


run(lambda: run_parts({"a pause over HTTPS": stopped_over_https, "a part-sent bid": part_sent_bid}))
