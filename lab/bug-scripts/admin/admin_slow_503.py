"""R6: a node that can't get an edit to a majority says so within 0.5 s.

Patches, and then bulk edits, arrive steadily at one node, and the two other replicas freeze. The three are 150 ms
apart. Each 503 is timed from its request, or from the freeze if that is later.
With --control the calls begin 3 s after the freeze.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from lib.admin_tools import CONTROL, CSV, call, leader_of
from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign

LIMIT_S = 0.5
ROUNDS = 4


def check() -> str:
    with local_cluster(regions=3, rtt="150") as cluster, ThreadPoolExecutor(40) as pool:
        cluster.create([campaign("spring"), campaign("summer")])
        budgets = iter(range(1000, 1_000_000))

        def edit(node, kind):
            budget, began = next(budgets), time.monotonic()
            if kind == "single":
                answer = call(cluster, node, "PATCH", "/v1/campaigns/spring", {"daily_budget": budget})
            else:
                rows = f"id,daily_budget\nspring,{budget}\nsummer,{budget}\n"
                answer = call(cluster, node, "PATCH", "/v1/campaigns", rows, CSV)
            return answer.status, began, time.monotonic()

        slowest = {"single": [], "bulk": []}
        for kind in list(slowest) * ROUNDS:
            ready = lambda: all(edit(node, kind)[0] == 200 for node in cluster.ledgers)
            require(eventually(ready, 60), "the ledger did not recover")
            leader = leader_of(cluster)
            node = next(each for each in cluster.ledgers if each != leader)

            def stream(count):
                return [
                    time.sleep(0.02 if kind == "single" else 0.15) or pool.submit(edit, node, kind)
                    for _ in range(count)
                ]

            calls = [] if CONTROL else stream(30 if kind == "single" else 6)
            with ExitStack() as frozen:
                for other in cluster.ledgers:
                    if other != node:
                        frozen.enter_context(other.frozen())
                lost = time.monotonic()
                time.sleep(3 if CONTROL else 0)
                ended = [each.result() for each in calls + stream(2)]
            slowest[kind].append(max(end - max(began, lost) for status, began, end in ended if status != 200))
        figures = "; ".join(f"{kind}: " + ", ".join(f"{s:.2f}" for s in times) for kind, times in slowest.items())
        # The median, so that one stall of the machine decides nothing.
        late = [kind for kind, times in slowest.items() if sorted(times)[ROUNDS // 2] > LIMIT_S]
        require(not late, f"seconds until the slowest 503 of each round, {figures}")
        return f"seconds until the slowest 503 of each round, {figures}"


run(check)
