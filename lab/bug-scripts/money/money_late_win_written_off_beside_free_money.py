"""G7, R14: a late win is charged if that day's free money, the order's included, covers it.

On two shards, a member of an order of $100 bids $20 and is then paused. The order gets a member in the other shard,
which spends nothing, and is renamed. Then the wins come, after their window. With --control the ledger has one shard.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL
from lib.orders import ONE_LEDGER, bids_of, bill, name_in


def check() -> str:
    idle, late = name_in(0, 2, "idle"), name_in(1, 2, "late")
    options = [*ONE_LEDGER, "--shards", "1" if CONTROL else "2"]
    with local_cluster(regions=1, rtt="0", window_s=5, options=options) as cluster:
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "100"})
        cluster.create([campaign(late, "1000", "1000.00", order="o")])
        bids = bids_of(cluster, late, 20, 20)
        require(len(bids) == 20, "setup: too few bids")
        cluster.api("PATCH", f"/v1/campaigns/{late}", {"status": "paused"})
        require(eventually(lambda: cluster.spend(late)["held"] == 0, 60, 1), "setup: the bids did not lapse")
        cluster.create([campaign(idle, "1000", "0.10", order="o")])
        cluster.api("PATCH", "/v1/orders/o", {"name": "Spring"})
        time.sleep(3)
        bill(cluster, bids)
        time.sleep(3)
        order = cluster.api("GET", "/v1/orders/o/spend").json()
        figure = (
            f"of $20 in late wins ${order['written_off']} was written off, "
            f"and the order of $100 has ${order['total_charged']} charged and ${order['total_held']} held"
        )
        require(float(order["written_off"]) == 0, figure)
        return figure


run(check)
