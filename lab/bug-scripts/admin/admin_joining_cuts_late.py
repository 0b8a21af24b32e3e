"""A joining that uses up an order stops its other members long after 2 s, if commits are slow.

Every ledger node's syncs take 0.7 s. The control cuts the order's budget by as much instead.
"""

import time

from lib.admin import CONTROL, await_bid, in_shard
from lib.ledger_rig import rig
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

JOINER, MEMBER = in_shard("joiner", 0), in_shard("member", 1)


def check() -> str:
    with rig("-Xmx1g", disk_faults=True, options=("--shards", "2"), regions=1, rtt="0") as faults:
        cluster, exchange = faults.cluster, Exchange(faults.cluster)
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "10"})
        cluster.create([campaign(JOINER, cpm="1000"), campaign(MEMBER, order="spring")])
        for _ in range(10):  # The order's whole $10.
            exchange.bill(await_bid(cluster, JOINER))
        exchange.settle()
        await_bid(cluster, MEMBER)
        with exchange.traffic([MEMBER], 20, threads=4):
            for node in cluster.ledgers:
                faults.break_disk(node, "s /log/ slow:700")
            time.sleep(8)
            if CONTROL:
                edit = cluster.admin("PATCH", "/v1/orders/spring", {"total_budget": "0"})
            else:
                edit = cluster.admin("PATCH", f"/v1/campaigns/{JOINER}", {"order": "spring"})
            time.sleep(3)
        times = [each.call.began - edit.sent for each in exchange.auctions if each.bids]
        require(any(-2 < at < 0 for at in times), "set-up: the member was not bidding")
        line = (
            f"the edit got {edit.status} after {edit.answered - edit.sent:.1f} "
            f"s; {sum(at > 2 for at in times)} bids came "
            f"over 2 s after its arrival, the last at {max(times):.1f} s"
        )
        require(max(times) <= 2 or 400 <= edit.status < 500, line)
        return line


run(check)
