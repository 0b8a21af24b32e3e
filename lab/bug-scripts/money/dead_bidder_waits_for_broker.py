"""A dead bidder's money is back within the lease, 30 s and the window, whatever its broker does later (B4).

A bidder bids away a whole budget and is killed. One window later its broker is killed, and is started again at once.
With --control the broker is left alone.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, named, sleep_until

WINDOW_S, LEASE_S = 30, 10
DUE_S = LEASE_S + 30 + WINDOW_S


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget="0.2")])
        exchange, (bidder, other) = Exchange(cluster), cluster.bidders
        exchange.get_bid("sale", bidder)
        while eventually(lambda: exchange.ask(bidder, "sale").bids, 3):
            pass
        cluster.kill(bidder)
        killed = time.monotonic()
        if not CONTROL:
            sleep_until(killed + WINDOW_S)
            cluster.kill(broker := named(cluster, "us-east-broker-1"))
            cluster.start(broker)
        eventually(lambda: cluster.spend("sale")["held"] < cluster.spend("sale")["budget"] / 2, 2 * DUE_S, 1)
        took = time.monotonic() - killed
        exchange.get_bid("sale", other)
        require(took <= DUE_S, f"the money was back {took:.0f} s after its bidder died; it was due in {DUE_S} s")
        return f"the money was back {took:.0f} s after its bidder died"


run(check)
