"""Bidding goes on while the ledger's disks are slow, if it has few wins to commit (R22, L24).

Four regions get 40 requests a second in all. Each bid wins, and its notice is sent once. Then each sync at every ledger
node takes 0.4 s (SYNC_MS). With --control the disks are sound. With --no-wins they are slow, and no bid wins.
"""

import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.exchange import Bid, Exchange
from lib.fixtures import campaign
from lib.money import gauge

SYNC_MS, STEPS, STEP_S = int(os.environ.get("SYNC_MS", 400)), 7, 10


def check() -> str:
    with rig(disk_faults=True) as made, ThreadPoolExecutor(256) as notices:
        cluster, exchange, waits = made.cluster, Exchange(made.cluster), []

        def bill(bid: Bid) -> None:
            began = time.monotonic()
            if "--no-wins" not in sys.argv:
                status = exchange.notify(cluster.bidders[hash(bid.id) % 4], bid.notice()).status
                waits.append((time.monotonic() - began, status))

        cluster.create([campaign("sale")])
        exchange.warm_up("sale")
        time.sleep(10)
        leader, shares = made.leader(), []
        term = made.view(leader)["term"]
        with exchange.traffic(["sale"], 40, lambda bid: notices.submit(bill, bid), threads=8):
            for node in [] if CONTROL else cluster.ledgers:
                made.break_disk(node, f"s /data/ slow:{SYNC_MS}")
            for _ in range(STEPS):
                first, waits[:] = len(exchange.auctions), []
                time.sleep(STEP_S)
                shares.append(statistics.mean(bool(each.bids) for each in exchange.auctions[first:]))
                throttles = [round(gauge(cluster, each, "tamberlane_bidder_bid_share"), 2) for each in cluster.bidders]
                wait = statistics.median([seconds for seconds, _ in waits] or [0])
                refused = sum(status != 204 for _, status in waits)
                print(f"{shares[-1]:.0%} bid; bid_share {throttles}; median wait {wait:.1f} s; {refused} got no 204")
        share, elections = statistics.mean(shares[-4:]), made.view(leader)["term"] - term
        shown = f"{share:.0%} of the requests of the last {4 * STEP_S} s got a bid, with {elections} elections"
        require(share > 0.75, shown)
        return shown


run(check)
