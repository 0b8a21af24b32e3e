"""An edit that comes just after an outage is on record as made at the outage's start (F14).

All three ledger nodes freeze for 14 s. As they wake, clients raise a budget, and each call is first
sent after the outage. `/v1/changes` must date none of them over 5 s before it was sent.
It tries up to four times, as the nodes report their clocks only once a second. The control freezes no node.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime

from lib.check import require, run
from lib.fixtures import campaign
from lib.orders import rows
from lib.small_cluster import CONTROL, small_cluster

OUTAGE_S, TOLERATED_S = 14, 5


def check() -> str:
    with small_cluster("--ledgers", "3", "--bidder-threads", "1") as cluster:
        cluster.create([campaign("sale", "100")])
        budgets, sent = itertools.count(101), {}

        def raise_budget() -> None:
            budget, began = f"{next(budgets)}.00", time.time()
            if cluster.admin("PATCH", "/v1/campaigns/sale", {"daily_budget": budget}).status == 200:
                sent[budget] = began

        for _ in range(1 if CONTROL else 4):
            with ExitStack() as outage:
                for node in [] if CONTROL else cluster.ledgers:
                    outage.enter_context(node.frozen())
                time.sleep(OUTAGE_S)
            with ThreadPoolExecutor(40) as pool:
                for _ in range(40):
                    pool.submit(raise_budget)
                    time.sleep(0.07)
            early = [
                sent[line["value"]] - datetime.fromisoformat(line["time"]).timestamp()
                for line in rows(cluster, "/v1/changes?campaign=sale&field=daily_budget")
                if line["value"] in sent
            ]
            require(early, "set-up: no edit was acknowledged")
            wrong = sum(seconds > TOLERATED_S for seconds in early)
            figure = f"{wrong} of {len(early)} acknowledged edits are dated over {TOLERATED_S} s before they were sent"
            require(not wrong, f"{figure}, by up to {max(early):.1f} s")
            time.sleep(2)
        return figure


run(check)
