# Expected to fail: the money was still held
"""B4: a dead bidder's money returns in time, though commits stall now and then.

The disks of all three ledger nodes stall for 3.5 s in every 4 s, which is under the 5 s that count as an outage. One
of two bidders is killed and a campaign is paused, and its `held` money is timed down to zero. With --control the disks
are sound.
"""

import os
import threading
import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

WINDOW_S = int(os.environ.get("WINDOW_S", 50))
STALL_S, GAP_S = float(os.environ.get("STALL_S", 3.5)), float(os.environ.get("GAP_S", 0.5))
LEDGERS, PROMISED_S = os.environ.get("LEDGERS", "3"), 10 + 30 + WINDOW_S


def check() -> str:
    with rig(
        disk_faults=True, regions=1, bidders=2, rtt="0", window_s=WINDOW_S, options=["--ledgers", LEDGERS]
    ) as made:
        cluster, exchange, done = made.cluster, Exchange(made.cluster), threading.Event()
        cluster.create([campaign("sale"), campaign("other")])
        exchange.warm_up("sale", "other")
        dead, live = cluster.bidders
        bids = [exchange.get_bid("other", live) for _ in range(200)]
        leader = made.leader()
        term = made.view(leader)["term"]

        def stall() -> None:
            while not CONTROL and not done.wait(GAP_S):
                for node in cluster.ledgers:
                    made.break_disk(node, "s /data/ hang")
                time.sleep(STALL_S)
                for node in cluster.ledgers:
                    made.mend_disk(node)

        exchange.get_bid("sale", dead)
        cluster.kill(dead)
        killed = time.monotonic()
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        stalls = threading.Thread(target=stall, daemon=True)
        stalls.start()
        answers, took = [], 0.0
        while took < PROMISED_S + 10:
            answers.append(exchange.notify(live, bids.pop().notice()).status)
            before = time.monotonic() - killed
            if not cluster.spend("sale")["held"]:
                break
            took = before
            time.sleep(1)
        done.set()
        stalls.join()
        shown = (
            f"the money was still held {took:.0f} s after the kill, where {PROMISED_S} s are promised; meanwhile "
            f"{cluster.spend('other')['wins']} of {len(answers)} wins were committed, "
            f"with {made.view(leader)['term'] - term} elections"
        )
        require(took <= PROMISED_S, shown)
        return shown


run(check)
