"""A blocked segment that a CSV cell marks as text must be blocked, or the import must be refused (A20, A19).

With --control the cells hold the plain id.
"""

import sys
import time
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
CELLS = {"an apostrophe": "'007", "a formula": '"=""007"""'}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))

        def bids(name: str, segment: str) -> list:
            return wire.ask(bid_request(bidder, name, user={"data": [{"segment": [{"id": segment}]}]})).bids()

        def part(name: str, cell: str) -> None:
            cluster.create([campaign(name)])
            file = f"id,blocked_segments\n{name},{'007' if CONTROL else cell}\n".encode()
            answer = cluster.admin("PATCH", "/v1/campaigns", file, {"Content-Type": "text/csv"})
            if answer.status == 400:
                return
            require(answer.status == 200, str(answer))
            time.sleep(2)
            require(eventually(lambda: bids(name, "other"), 20), "another segment got no bid")
            require(not bids(name, "007"), "segment 007 got a bid")

        return run_parts({title: partial(part, f"c{n}", cell) for n, (title, cell) in enumerate(CELLS.items())})


run(check)
