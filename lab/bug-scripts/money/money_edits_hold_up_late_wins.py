"""A late win that its shard's share can't cover goes on record in about a second, even while its order is edited.

On two shards, a member bids $10, which lapses, and its order is cut to $1. The wins come while three programs keep
renaming the order, and are repeated for 15 s. With --control they rename another order.
"""

import itertools
import threading

from lib.check import eventually, in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, notify
from lib.orders import ONE_LEDGER, bids_of


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=5, options=[*ONE_LEDGER, "--shards", "2"]) as cluster:
        for order in "o", "p":
            cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme", "total_budget": "100"})
        cluster.create([campaign("late", "1000", "1000.00", order="o")])
        bids = bids_of(cluster, "late", 10, 20)
        require(len(bids) == 10, "setup: too few bids")
        cluster.api("PATCH", "/v1/campaigns/late", {"status": "paused"})
        require(eventually(lambda: cluster.spend("late")["held"] == 0, 60, 1), "setup: the bids did not lapse")
        cluster.api("PATCH", "/v1/orders/o", {"total_budget": "1"})
        done, numbers = threading.Event(), itertools.count()

        def keep_renaming() -> None:
            while not done.is_set():
                cluster.admin("PATCH", f"/v1/orders/{'p' if CONTROL else 'o'}", {"name": f"Spring {next(numbers)}"})

        for _ in range(3):
            threading.Thread(target=keep_renaming, daemon=True).start()
        saved = in_parallel(
            lambda bid: eventually(lambda: notify(cluster, cluster.bidders[0], bid, "1000") == 204, 15), bids
        )
        done.set()
        figure = f"{sum(saved)} of 10 late wins were acknowledged in 15 s, during {next(numbers)} edits"
        require(all(saved), figure)
        return figure


run(check)
