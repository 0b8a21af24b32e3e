"""A spool must drain once the ledger is back, whatever outages came before (R19, M19).

At 8,000 wins a second, two of three ledger nodes are frozen for 8 s, and that spool drains. Then the broker is frozen
for 36 s while about 250,000 wins arrive. No win is retried. With --control the ledger is never frozen.
"""

import sys
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.load import create, load, metrics

CONTROL = "--control" in sys.argv


def check() -> str:
    with local_cluster(1, 1, "0", 300, ["--ledgers", "3"]) as cluster, load(cluster, 3_000_000, "1g") as exchange:
        (bidder,) = cluster.bidders
        (broker,) = (node for node in cluster.nodes if node.role == "broker")

        def spooled() -> float:
            return metrics(bidder).get("bidder_spool_bytes", -1)

        create(cluster, 0, 200)
        exchange.stream("a", rate=8000, links=3, campaigns=200, delay=1000)
        time.sleep(10)
        if not CONTROL:
            with cluster.ledgers[0].frozen(), cluster.ledgers[1].frozen():
                time.sleep(8)
            time.sleep(10)
        exchange.stream("a", delay=40_000)
        time.sleep(38)
        with broker.frozen():
            time.sleep(36)
        before = spooled()
        exchange.stop()
        eventually(lambda: spooled() == 0, 25, 1)
        figure = f"the spool went from {before:.0f} to {spooled():.0f} bytes"
        require(spooled() == 0, figure)
        # Wins still arrive, and those acknowledged during a download would look lost.
        require(eventually(lambda: exchange.counts()["unanswered"] == 0, 60, 1), "the wins did not end")
        books = exchange.check()
        figure += f"; the books: {books}"
        require(not any(name.startswith(("lost", "doubled", "error")) for name in books), figure)
        return figure


run(check)
