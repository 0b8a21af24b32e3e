"""A win that reaches a connected bidder before its horizon gets 410 if it then waits a few seconds for the ledger.

The horizon is 40 s. One bid wins every 20 ms, each 39.5 s after it was asked for, while the ledger's syncs take
0.4 s and 80,000 other wins arrive. The control has neither.
"""

import tempfile
import threading
import time
from pathlib import Path

from lib.check import eventually, in_parallel, require, run
from lib.exchange import Auction, Exchange
from lib.fixtures import campaign
from lib.slow_syncs import preload_slow_syncs
from lib.small_cluster import CONTROL, small_cluster, won_ids
from lib.stress import many_bids, pipeline

HORIZON_S, AGE_S = 40, 39.5


def check() -> str:
    with tempfile.TemporaryDirectory() as folder:
        slow_down = preload_slow_syncs(Path(folder), 0.4)
        with small_cluster("--horizon", f"{HORIZON_S}s", window_s=5) as cluster:
            cluster.create([campaign("c"), campaign("busy")])
            exchange, bidder, auctions = Exchange(cluster), cluster.bidders[0], []
            exchange.warm_up("c", "busy")
            for _ in range(400):
                auctions.append(exchange.ask(bidder, "c"))
                time.sleep(0.02)
            others = [bid.notice() for bid in many_bids(cluster, "busy", 80_000)]
            time.sleep(max(0, auctions[0].call.began + AGE_S - 2 - time.monotonic()))
            for node in [] if CONTROL else cluster.ledgers:
                slow_down(node)
            for part in range(0 if CONTROL else 100):
                due = auctions[0].call.began + AGE_S + part * 0.05 - time.monotonic()
                threading.Timer(due, pipeline, (bidder, others[part * 800 :][:800])).start()

            def win(auction: Auction) -> tuple[str, int, float]:
                time.sleep(max(0, auction.call.began + AGE_S - time.monotonic()))
                call = exchange.notify(bidder, auction.bids[0].notice())
                return auction.bids[0].id, call.status, (call.sent or 9e9) - auction.call.began

            wins = in_parallel(win, [auction for auction in auctions if auction.bids], 400)
            wins = [(bid, status) for bid, status, age in wins if age < HORIZON_S - 0.3]
            require(len(wins) > 200, f"set-up: only {len(wins)} notices were sent in time")
            for node in cluster.ledgers:
                (Path(folder) / str(node.process.pid)).unlink(missing_ok=True)
            eventually(lambda: won_ids(cluster, "c") >= {bid for bid, _ in wins}, 10, 0.5)
            missing = {bid for bid, _ in wins} - won_ids(cluster, "c")
            refused = sum(status == 410 for _, status in wins)
            require(
                not refused and not missing,
                (
                    f"{refused} of {len(wins)} wins that arrived {AGE_S} s after their bids got 410 under a horizon of "
                    f"{HORIZON_S} s, and {len(missing)} are not on record"
                ),
            )
            return f"all {len(wins)} wins that arrived before their horizon are on record"


run(check)
