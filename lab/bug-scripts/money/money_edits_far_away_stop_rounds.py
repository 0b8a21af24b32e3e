"""G27, M46: an order's money reaches a shard in about a second, even while the order is edited.

Three regions have two shards, and one program keeps renaming a spent order, about twice a second. Six times, the order
is raised by the price of one bid, and its member's next bid is timed. With --control another order is renamed.
"""

import itertools
import os
import threading
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL
from lib.orders import bids_of, bill, buy
from lib.fleet import SMALL_JVM

RAISES, LONGEST_S, SLOW_S = 6, 20, 5
SHAPE = ["--ledgers", "3", "--shards", "2", "--brokers", "1", "--bidder-threads", "1"]


def check() -> str:
    os.environ["TAMBERLANE_JAVA_OPTS"] = SMALL_JVM
    with local_cluster(regions=3, options=SHAPE) as cluster:
        for order in "o", "p":
            cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme", "total_budget": "1"})
        cluster.create([campaign("shoes", "1000", "1000.00", order="o")])
        require(buy(cluster, "shoes", 1, 30) == 1, "setup: no bid")
        done, numbers, waits = threading.Event(), itertools.count(), []

        def keep_renaming() -> None:
            while not done.is_set():
                cluster.admin("PATCH", f"/v1/orders/{'p' if CONTROL else 'o'}", {"name": f"Spring {next(numbers)}"})

        threading.Thread(target=keep_renaming, daemon=True).start()
        for dollars in range(2, 2 + RAISES):
            cluster.api("PATCH", "/v1/orders/o", {"total_budget": str(dollars)})
            raised = time.monotonic()
            bids = bids_of(cluster, "shoes", 1, LONGEST_S)
            waits.append(round(time.monotonic() - raised, 1))
            bill(cluster, bids)
        done.set()
        figure = f"bids followed the raises after {waits} s, where {LONGEST_S} is none, beside {next(numbers)} edits"
        require(max(waits) < SLOW_S, f"raised money stayed unused: {figure}")
        return figure


run(check)
