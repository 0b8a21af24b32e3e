# Expected to fail: the edits waited
# Processors: 4
"""L8, L5, A7: a frozen leader is replaced in 0.4 s, also when the ledger had two short pauses just before.

All ledger nodes pause twice for 1.1 s and recover. Two seconds later the leader freezes, and a
campaign is resumed at a follower. With --control there are no pauses.
"""

import threading
import time
from contextlib import ExitStack

from lib.admin_tools import CONTROL, call, leader_of, small_cluster
from lib.check import require, run
from lib.cluster import Cluster
from lib.exchange import Exchange
from lib.fixtures import campaign

PAUSE_S = 1.1
ROUNDS = 4


def one_round(cluster: Cluster, exchange: Exchange, name: str) -> tuple[float, float]:
    """Returns how long the resume took, and the longest gap in another campaign's bids."""
    cluster.create([campaign(name, status="paused")])
    time.sleep(11)
    before = leader_of(cluster)
    for _ in range(0 if CONTROL else 2):
        with ExitStack() as pauses:
            for node in cluster.ledgers:
                pauses.enter_context(node.frozen())
            time.sleep(PAUSE_S)
        time.sleep(1)
    cluster.create([campaign(f"{name}-proof-of-a-leader")])
    time.sleep(1)
    leader = leader_of(cluster)
    follower = next(node for node in cluster.ledgers if node.name != leader.name)
    bid_times = [time.monotonic()]

    def ask() -> None:
        while time.monotonic() < bid_times[0] + 7:
            if exchange.ask(cluster.bidders[0], "steady").bids:
                bid_times.append(time.monotonic())
            time.sleep(0.03)
        bid_times.append(time.monotonic())

    asker = threading.Thread(target=ask)
    with leader.frozen():
        asker.start()
        answer = call(cluster, follower, "PATCH", f"/v1/campaigns/{name}", {"status": "active"})
        asker.join()
    gap_s = max(later - earlier for earlier, later in zip(bid_times, bid_times[1:]))
    kept = before.name == leader.name
    print(
        f"leader outlasted the pauses: {kept}; {answer.status} in {answer.seconds:.2f} s; gap {gap_s:.2f} s", flush=True
    )
    return answer.seconds, gap_s


def check() -> str:
    with small_cluster() as cluster:
        exchange = Exchange(cluster)
        cluster.create([campaign("steady")])
        exchange.warm_up("steady")
        rounds = [one_round(cluster, exchange, f"sale-{number}") for number in range(ROUNDS)]
    took = ", ".join(f"{seconds:.2f}" for seconds, _ in rounds)
    require(sum(seconds > 1.4 for seconds, _ in rounds) < ROUNDS / 2, f"the edits waited {took} s for a new leader")
    return f"the edits took {took} s"


run(check)
