"""A draining bidder returns its leases, and a restart strands no money (O9, O11).

Ten small campaigns get no requests, so all their money stands unbid. The ledger is frozen for 12 s, and the bidders
are then restarted with SIGTERM, one by one, while their broker is up. The ledger wakes, and the campaigns are asked
for bids. With --control the bidders are stopped 2 s into the outage, which lasts as long.
"""

import signal
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, spend_lines

NAMES, BIDS = [f"sale{n}" for n in range(10)], 30


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign(name, budget=f"{BIDS * 0.002:.3f}") for name in NAMES])
        exchange, (ledger,) = Exchange(cluster), cluster.ledgers
        time.sleep(6)
        with ledger.frozen():
            time.sleep(2 if CONTROL else 12)
            for bidder in cluster.bidders:
                bidder.signal(signal.SIGTERM)
            require(
                eventually(lambda: not any(each.process.is_running() for each in cluster.bidders), 25),
                "could not be judged: a bidder did not stop",
            )
            time.sleep(10 if CONTROL else 0)
        for bidder in cluster.bidders:
            cluster.start(bidder)
        time.sleep(15)
        while eventually(lambda: [bid for name in NAMES for bid in exchange.ask(cluster.bidders[0], name).bids], 5):
            pass
        made, held = sum(len(exchange.bids(name)) for name in NAMES), spend_lines(cluster)[NAMES[0]]["held"]
        shown = f"budgets that were never bid from paid for {made} of {BIDS * len(NAMES)} bids; one holds ${held}"
        require(made > 0.95 * BIDS * len(NAMES), shown)
        return shown


run(check)
