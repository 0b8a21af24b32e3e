"""A write that got 412 is not made afterwards.

While commits are slow, a follower is asked to raise a budget from $1 to $5 under a stale fence. Soon after, the leader
is asked for $9, which makes a second copy of the refused write a cut. With --control the disks are fast.
"""

import time
from functools import partial

from lib.admin_tools import call
from lib.ledger_rig import CONTROL, Rig, rig
from lib.check import in_parallel, require, run
from lib.fixtures import campaign

DELAYS = [tenths / 10 for tenths in range(1, 9)]


def race(made: Rig, number: int) -> bool:
    """Whether the refused write was made."""
    cluster, leader = made.cluster, made.leader()
    follower, path = made.others(leader)[0], f"/v1/campaigns/c{number}"
    fence = {"Tamberlane-Fence": made.call(follower, "GET", path).headers["tamberlane-position"]}
    cluster.api("PATCH", path, {"daily_budget": "1"})

    def raise_later() -> int:
        time.sleep(DELAYS[number])
        return made.call(leader, "PATCH", path, {"daily_budget": "9"}).status

    fenced = partial(call, cluster, follower, "PATCH", path, {"daily_budget": "5"}, fence)
    status, _ = in_parallel(lambda job: job(), [lambda: fenced().status, raise_later])
    time.sleep(3)
    budget = made.call(leader, "GET", path).json()["daily_budget"]
    print(f"$9 followed by {DELAYS[number]} s: $5 got {status}, and the budget is {budget}")
    return status == 412 and float(budget) == 5


def check() -> str:
    with rig("-Xmx400m -XX:TieredStopAtLevel=1", True, ["--ledgers", "3"], regions=1, rtt="0") as made:
        made.cluster.create([campaign(f"c{number}") for number in range(len(DELAYS))])
        for node in [] if CONTROL else made.cluster.ledgers:
            made.break_disk(node, "s /cluster/ slow:450")
        wrong = sum(in_parallel(partial(race, made), range(len(DELAYS))))
        figure = f"{wrong} of {len(DELAYS)} writes got 412 and were made"
        require(not wrong, figure)
        return figure


run(check)
