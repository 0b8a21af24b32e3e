"""A dead bidder's money returns in time while the ledger has a majority, though its disks are slow (B4, R2).

Each sync at every ledger node takes 0.7 s (SYNC_MS). The ledger keeps its leader and acknowledges wins throughout. One
of two bidders is killed and a campaign is paused, and its `held` money is timed down to zero. With --control the disks
are sound. WINDOW_S=300 runs it at the default window.
"""

import os
import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

WINDOW_S, SYNC_MS = int(os.environ.get("WINDOW_S", 120)), int(os.environ.get("SYNC_MS", 700))
PROMISED_S = 10 + 30 + WINDOW_S


def check() -> str:
    with rig(disk_faults=True, regions=1, bidders=2, rtt="0", window_s=WINDOW_S, options=["--ledgers", "3"]) as made:
        cluster, exchange = made.cluster, Exchange(made.cluster)
        cluster.create([campaign("sale"), campaign("other")])
        exchange.warm_up("sale", "other")
        dead, live = cluster.bidders
        leader = made.leader()
        term = made.view(leader)["term"]
        for node in [] if CONTROL else cluster.ledgers:
            made.break_disk(node, f"s /data/ slow:{SYNC_MS}")
        cluster.kill(dead)
        killed = time.monotonic()
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        asked = saved = 0
        took = 0.0
        while took < 3 * PROMISED_S:
            asked += 1
            for bid in exchange.ask(live, "other").bids:
                saved += exchange.notify(live, bid.notice()).status == 204
            before = time.monotonic() - killed
            if not cluster.spend("sale")["held"]:
                break
            took = before
            time.sleep(1)
        elections = made.view(leader)["term"] - term
        shown = (
            f"the money was still held {took:.0f} s after the kill, where {PROMISED_S} s are promised; meanwhile"
            f" {saved} of {asked} requests got a bid whose win was acknowledged, with {elections} elections"
        )
        require(took <= PROMISED_S, shown)
        return shown


run(check)
