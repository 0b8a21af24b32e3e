#!/usr/bin/env python3
"""A blank line after a body must not date the next request, through either balancer (X47).

One connection sends 20 requests, 0.1 s apart. With --control they end without the blank line.
"""

import time
from functools import partial

from lib.check import require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import BALANCERS, CONTROL, Wire, balancer, bid_request, get_bids

REQUESTS = 20


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 300)

        def through(name: str) -> None:
            with balancer(name, cluster.scratch, [bidder] * 3) as front:
                wire, bids = Wire(front.port), 0
                for _ in range(REQUESTS):
                    time.sleep(0.1)
                    bids += wire.ask(bid_request(bidder, "c", tmax=80) + (b"" if CONTROL else b"\r\n")).status == 200
            require(bids > REQUESTS / 2, f"{bids} bids for {REQUESTS} requests")

        return run_parts({name: partial(through, name) for name in BALANCERS})


run(check)
