# Expected to fail: though all match another advertiser's plain campaign too
"""One advertiser's campaigns with a modifier for each site must not cost every campaign its bids.

The control has the same campaigns and requests, but only the modifiers of the 32 sites that the requests come from.
"""

import os
import random
import time

from lib.check import eventually, require, run
from lib.cluster import NDJSON, json_lines, local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, metric, port_of

CAMPAIGNS, MODIFIERS, REQUESTS = 400, 1000, 600


def check() -> str:
    os.environ["TAMBERLANE_JAVA_OPTS"] = "-XX:TieredStopAtLevel=4"  # the optimising compiler, as in production
    draw = random.Random(1)
    sites = [f"site{n}" for n in range(MODIFIERS)]
    visited = sites[-32:]

    def priced(number: int) -> dict:
        factors = {site: f"{draw.uniform(0.3, 0.8):.2f}" for site in sites}
        modifiers = [
            {"targeting": {"properties": [f"{site}.example"]}, "factor": factors[site]}
            for site in (visited if CONTROL else sites)
        ]
        return campaign(f"m{number}", cpm=f"{draw.uniform(5, 6):.2f}", targeting={}, bid_modifiers=modifiers)

    with local_cluster(1, 1, "0", 300, ["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("plain", cpm="1.00", targeting={}, advertiser="another")])
        get_bids(bidder, visited[0], 1)
        for first in range(0, CAMPAIGNS, 50):
            rows = json_lines([priced(number) for number in range(first, first + 50)])
            post = lambda: cluster.admin("POST", "/v1/campaigns", rows, {"Content-Type": NDJSON})
            call = eventually(lambda: (made := post()).status not in (0, 503) and made, 30)
            require(call and (call.status < 300 or (400 <= call.status < 500 and not CONTROL)), f"set-up: {call}")
        time.sleep(12)
        wires = [Wire(port_of(bidder.bid_url)) for _ in range(4)]

        def count_bids() -> int:
            bids = 0
            for _ in range(REQUESTS // len(wires)):
                for wire in wires:
                    wire.send(bid_request(bidder, draw.choice(visited), tmax=5000, test=1))
                bids += sum(wire.answer().status == 200 for wire in wires)
            return bids

        for _ in range(3):  # warms the code up
            count_bids()
        before = metric(cluster, bidder, "no_bids_total.*too_costly")
        bids = count_bids()
        costly = metric(cluster, bidder, "no_bids_total.*too_costly") - before
    figure = f"{bids} of {REQUESTS} plain one-imp requests got a bid, and {costly:.0f} were too_costly"
    require(bids >= 0.9 * REQUESTS, f"{figure}, though all match another advertiser's plain campaign too")
    return figure


if __name__ == "__main__":
    run(check)
