"""B5, A1: a resume whose sender has left does not undo a later, confirmed pause.

The leader of a ledger in four regions freezes. A user resumes a paused campaign, gives up after 0.3 s and closes the
connection. To be safe they then pause it at another node, and get 200. It must stay paused.
With --raft-cut the Raft ports are cut for 9 s instead, and the user waits 3 s. With --control the ledger has no fault.
With --budget the edit that is given up raises $100 to $500, and the confirmed one cuts it to $50.
"""

import re
import sys
import threading
import time
from contextlib import ExitStack

from lib.admin_tools import CONTROL, call, leader_of, stored
from lib.ledger_network import Network
from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign

RAFT_CUT = "--raft-cut" in sys.argv
FIELD, AT_FIRST, GIVEN_UP, CONFIRMED = (
    ("daily_budget", "100.00", "500.00", "50.00")
    if "--budget" in sys.argv
    else ("status", "paused", "active", "paused")
)
ROUNDS = 6
CAMPAIGNS = 8
OUTAGE_S = 9


def one_round(cluster: Cluster, network: Network | None, names: list[str]) -> list[str]:
    """Returns how each confirmed edit was undone."""
    cluster.create([campaign(name) | {FIELD: AT_FIRST} for name in names])
    time.sleep(1)
    leader = leader_of(cluster)
    followers = [node for node in cluster.ledgers if node.name != leader.name]
    confirmed_after_s: dict[str, float] = {}

    def user(number: int, name: str) -> None:
        first, second = followers[number % len(followers)], followers[(number + 1) % len(followers)]
        call(cluster, first, "PATCH", f"/v1/campaigns/{name}", {FIELD: GIVEN_UP}, timeout=0.3)
        left = time.monotonic()
        time.sleep(3 if RAFT_CUT else 0.2)
        later = call(cluster, second, "PATCH", f"/v1/campaigns/{name}", {FIELD: CONFIRMED})
        if later.status == 200 and later.json()[FIELD] == CONFIRMED:
            confirmed_after_s[name] = time.monotonic() - left

    users = [threading.Thread(target=user, args=each) for each in enumerate(names)]
    with ExitStack() as fault:
        if not CONTROL and network:
            network.cut_ports(map(int, re.findall(r"raft_port: (\d+)", (cluster.dir / "fleet.yaml").read_text())))
            threading.Timer(OUTAGE_S, network.heal).start()
            time.sleep(4)  # The leader must have stepped down, or the resume is first in its log.
        elif not CONTROL:
            fault.enter_context(leader.frozen())
        for thread in users:
            thread.start()
        for thread in users:
            thread.join()
        time.sleep(2)
    time.sleep(3)
    exchange = Exchange(cluster)
    return [
        f"{name} has {FIELD} {GIVEN_UP}, though {CONFIRMED} was confirmed {seconds:.1f} s after that sender left, and "
        + ("bids" if eventually(lambda: exchange.ask(cluster.bidders[0], name).bids, 15) else "made no bid")
        for name, seconds in confirmed_after_s.items()
        if stored(cluster, name)[FIELD] == GIVEN_UP
    ]


def check() -> str:
    with local_cluster() as cluster:
        network = Network(cluster) if RAFT_CUT else None
        time.sleep(3)
        for number in range(ROUNDS):
            undone = one_round(cluster, network, [f"sale-{number}-{each}" for each in range(CAMPAIGNS)])
            require(not undone, f"in round {number + 1}, " + "; ".join(undone))
        return f"all confirmed edits held in {ROUNDS} rounds"


run(check)
