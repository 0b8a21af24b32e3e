#!/usr/bin/env python3
"""An empty Idempotency-Key is no key, so a stop that carries one must be made or refused (B5, A23, A10).

A client stops the bidding, starts it and stops it again, each time with an empty header. With --control it sends none.
"""

import sys
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import Wire, bid_request, port_of

HEADERS = {} if "--control" in sys.argv else {"Idempotency-Key": ""}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))
        require(eventually(lambda: wire.ask(bid_request(bidder, "c")).bids(), 20), "there was no bid to begin with")
        for enabled in (False, True, False):
            answer = cluster.admin("PUT", "/v1/bidding", {"enabled": enabled}, HEADERS)
            if answer.status == 400:
                return "the empty key is refused"
            require(answer.status == 200, str(answer))
            time.sleep(3)
        require(not wire.ask(bid_request(bidder, "c")).bids(), "the second stop got 200, and 3 s later there was a bid")
    return "the second stop held"


run(check)
