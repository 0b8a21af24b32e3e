"""After one slow write at the first shard's leader, groups' budgets are never divided among the shards again.

A new order gets no money, and an order that a joining campaign has overdrawn goes on spending. The control's disk is
quick.
"""

import time
from decimal import Decimal

from lib.admin import CONTROL, ask, await_bid, bids_of, in_shard, long_list
from lib.ledger_rig import rig
from lib.check import eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

LARGE, JOINER, MEMBER = in_shard("large", 1), in_shard("joiner", 0), in_shard("member", 1)


def check() -> str:
    with rig("-Xmx1g", disk_faults=True, options=("--shards", "2"), regions=1, rtt="0") as faults:
        cluster, exchange = faults.cluster, Exchange(faults.cluster)
        cluster.api("PUT", "/v1/orders/old", {"advertiser": "acme", "total_budget": "10"})
        large = campaign(LARGE, status="paused", **long_list(1))
        cluster.create([large, campaign(JOINER, cpm="100"), campaign(MEMBER, cpm="100", order="old")])
        exchange.bill(await_bid(cluster, MEMBER))
        for _ in range(99):  # With the member's win, the order's whole $10.
            exchange.bill(await_bid(cluster, JOINER))
        exchange.settle()

        leader = faults.leader()
        if not CONTROL:
            faults.break_disk(leader, "w history-1 slow:800")
        cluster.api("PATCH", f"/v1/campaigns/{LARGE}", long_list(2))
        time.sleep(1)
        faults.mend_disk(leader)
        time.sleep(3)
        print("the leader stayed:", faults.leader() == leader)

        cluster.api("PUT", "/v1/orders/new", {"advertiser": "acme", "total_budget": "1000"})
        cluster.create([campaign("fresh", order="new")])
        joining = cluster.admin("PATCH", f"/v1/campaigns/{JOINER}", {"order": "old"})
        joined = cluster.api("GET", f"/v1/campaigns/{JOINER}").json().get("order")
        time.sleep(2)
        late = bids_of(cluster, MEMBER, 60)
        for bid in late:
            exchange.bill(bid)
        exchange.settle()
        charged = Decimal(cluster.api("GET", "/v1/orders/old/spend").json()["total_charged"])
        funded = eventually(lambda: ask(cluster, "fresh"), 15)
        line = (
            f"a new order of $1,000 {'bids' if funded else 'got no bid in over 20 s'}; "
            f"the joining got {joining.status} "
            f"and was {'made' if joined else 'not made'}; from 2 s after that "
            f"answer the full order made {len(late)} bids, "
            f"and is charged ${charged} of $10"
        )
        require(funded and charged <= 10, line)
        return line


run(check)
