"""A node that can't get an edit to a majority says so within 0.5 s of the edit's arrival, or of a later loss (R6).

A pause goes to the furthest follower, and the other ledger nodes freeze 0.2 s later, when they have heard of it but
it is not yet confirmed. With --control they freeze 0.2 s before it is sent.
"""

import itertools
import statistics
import threading
import time
from contextlib import ExitStack

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at, leaders

ROUNDS = 5


def check() -> str:
    with local_cluster(rtt="150") as cluster:
        cluster.create([campaign("sale")])
        times, budgets = [], itertools.count(1)
        for _ in range(4 * ROUNDS):
            (leader,) = leaders(cluster)
            taker = next(node for node in cluster.ledgers if node.region not in (leader.region, cluster.regions[0]))
            cut = lambda: admin_at(
                cluster, taker, "PATCH", "/v1/campaigns/sale", {"daily_budget": 1000 - next(budgets)}
            )
            require(eventually(lambda: cut().status == 200, 30, 0.5), "the ledger did not recover")
            calls = []
            sender = threading.Timer(0.2 if CONTROL else 0, lambda: calls.append(cut()))
            sender.start()
            time.sleep(0 if CONTROL else 0.2)
            lost = time.monotonic()
            with ExitStack() as frozen:
                for node in sorted(cluster.ledgers, key=lambda node: node != leader):
                    if node != taker:
                        frozen.enter_context(node.frozen())
                sender.join()
            if calls[0].status == 503:
                times.append(calls[0].answered - max(calls[0].sent, lost))
            if len(times) == ROUNDS:
                break
            time.sleep(2)
        require(times, "could not be judged: no edit was refused")
        figures = ", ".join(f"{each:.2f}" for each in times)
        require(statistics.median(times) <= 0.5, f"the 503s took {figures} s")
        return f"the 503s took {figures} s"


run(check)
