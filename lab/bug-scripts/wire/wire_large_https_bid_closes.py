"""A bid that is cancelled over HTTPS must become a no-bid, and not a closed connection, whatever its size (B1).

The bidder is stopped 200 times while it answers requests whose bids take 600 KB, which is 38 TLS records.
With --control they take 400 KB, or 25 records.
"""

import random
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(20 if CONTROL else 30)]
PAUSES = 200


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--https", "--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c", creatives=[banner(markup="<p>" + "x" * 20_000 + "</p>")])])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 3000)
        port, closed = port_of(bidder.bid_url), 0
        wires = [Wire(port, tls=True) for _ in range(10)]
        for _ in range(PAUSES):
            with bidder.frozen():  # so that it finds them all at once
                for wire in wires:
                    wire.send(bid_request(bidder, "c", tmax=80, imps=IMPS))
            time.sleep(random.uniform(0, 0.005))
            with bidder.frozen():
                time.sleep(0.08)
            statuses = [wire.answer().status for wire in wires]
            closed += statuses.count(0)
            wires = [wire if status else Wire(port, tls=True) for wire, status in zip(wires, statuses)]
            time.sleep(0.02)
    figure = f"{closed} connections ended with no answer in {PAUSES} pauses"
    require(closed == 0, figure)
    return figure


run(check)
