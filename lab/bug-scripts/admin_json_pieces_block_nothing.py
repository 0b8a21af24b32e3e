#!/usr/bin/env python3
"""A blocked segment that a CSV cell gives as JSON without brackets must be blocked, or the import refused (A20, X46).

With --control each cell has its square brackets.
"""

import csv
import io
import sys
import time
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
CELLS = {"an object": '{"provider": "data.example", "id": "7"}', "quoted ids": '"7", "8"'}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))

        def bids(name: str, segment: str) -> list:
            user = {"data": [{"id": "data.example", "segment": [{"id": segment}]}]}
            return wire.ask(bid_request(bidder, name, user=user)).bids()

        def part(name: str, cell: str) -> None:
            cluster.create([campaign(name)])
            file = io.StringIO()
            csv.writer(file).writerows([("id", "blocked_segments"), (name, f"[{cell}]" if CONTROL else cell)])
            answer = cluster.admin("PATCH", "/v1/campaigns", file.getvalue().encode(), {"Content-Type": "text/csv"})
            if answer.status == 400 and not CONTROL:
                return
            require(answer.status == 200, str(answer))
            time.sleep(2)
            require(eventually(lambda: bids(name, "other"), 20), "another segment got no bid")
            stored = cluster.api("GET", f"/v1/campaigns/{name}").json()["targeting"]["blocked_segments"]
            has_bid = eventually(lambda: bids(name, "7"), 3)
            require(not has_bid, f"segment 7 got a bid, as the list is {stored}")

        return run_parts({title: partial(part, f"c{n}", cell) for n, (title, cell) in enumerate(CELLS.items())})


run(check)
