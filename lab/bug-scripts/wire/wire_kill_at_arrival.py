# Expected to fail: of 10 wins are on record
"""Wins that have reached a bidder's machine whole must outlive its SIGKILL (R20).

A bidder gets 10 wins, each once, and is killed before it has run again. With --control it is killed after it has
answered them.
"""

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, get_bids, notice_request, on_record, port_of

WINS = 10


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        bids = get_bids(bidder, "c", WINS)
        wire = Wire(port_of(bidder.bid_url))
        with bidder.frozen():
            wire.send(b"".join(map(notice_request, bids)))
            if not CONTROL:
                cluster.kill(bidder)
        if CONTROL:
            require(all(wire.answer().status in (204, 503) for _ in bids), "a win got no answer")
            cluster.kill(bidder)
        cluster.start(bidder)
        kept = on_record(cluster, "c", bids, 3)
    figure = f"{kept} of {WINS} wins are on record after the restart"
    require(kept == WINS, figure)
    return figure


run(check)
