"""A bidder that drains must outwait a full disk and a silent ledger, and take wins on new connections at first.

Its broker is frozen and its disk is full. It gets SIGTERM, and 20 wins over the next 3 s, each on a new connection.
The disk is freed 40 s into the drain. With --control it is freed after 10 s.
"""

import resource
import signal
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, get_bids, notice_request, on_record, port_of

WINS, FULL_S = 20, 10 if CONTROL else 40


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        (broker,) = (node for node in cluster.nodes if node.role == "broker")
        bids, wires = get_bids(bidder, "c", WINS), []
        with broker.frozen():
            resource.prlimit(bidder.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
            bidder.signal(signal.SIGTERM)
            began = time.monotonic()
            for bid in bids:
                wires.append(Wire(port_of(bidder.bid_url)))
                wires[-1].send(notice_request(bid))
                time.sleep(3 / WINS)
            time.sleep(began + FULL_S - time.monotonic())
            require(bidder.process.is_running(), "the bidder exited with wins that only its memory had")
            resource.prlimit(bidder.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            require(eventually(lambda: not bidder.process.is_running(), 15), "it did not stop once its disk was freed")
        cluster.start(bidder)
        figure = f"{(kept := on_record(cluster, 'c', bids, 30))} of {WINS} wins are on record"
    require(kept == WINS, figure)
    return figure


run(check)
