"""Whole bid requests with a key must not get 503 while the bidder holds far less than its limit (X6, X1, B1).

A bidder with 8 threads has 1,000 HTTPS connections, each of which has had a bid. It is stopped for a moment,
while each sends one request of 5 KB, so 5 MB in all. With --control it has one thread.
"""

from collections import Counter

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

CONNECTIONS = 1000
THREADS = "1" if CONTROL else "8"


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--https", "--bidder-threads", THREADS]) as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 3000)
        wires = [Wire(port_of(bidder.bid_url), tls=True) for _ in range(CONNECTIONS)]
        require(
            all(wire.ask(bid_request(bidder, "c")).status in (200, 204) for wire in wires), "a first request failed"
        )
        request = bid_request(bidder, "c", tmax=1000, ext={"more": "x" * 4800})
        with bidder.frozen():
            for wire in wires:
                wire.send(request)
        answers = [wire.answer() for wire in wires]
    counts = Counter(f"{each.status} {each.headers.get('tamberlane-error', '')}".strip() for each in answers)
    figure = f"{CONNECTIONS} requests of {len(request)} bytes got {dict(counts)}"
    require(set(counts) <= {"200", "204"}, figure)
    return figure


run(check)
