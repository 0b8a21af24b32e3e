"""A joining can't overdraw an order that has no budget, so it costs that order's members no bids.

On two shards in three regions, 15 campaigns join such an order one after another. With --control they join another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, one_bid


def check() -> str:
    with local_cluster(regions=3, window_s=5, options=["--ledgers", "3", "--shards", "2"]) as cluster:
        for order in "o", "p":
            cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme"})
        names = [f"new{number}" for number in range(15)]
        cluster.create([campaign("member", order="o"), *map(campaign, names)])
        for _ in range(30):
            one_bid(cluster, cluster.bidders[0], "member")
            time.sleep(0.1)
        patch = {"order": "p" if CONTROL else "o"}
        joinings = ThreadPoolExecutor(1).submit(
            lambda: [cluster.api("PATCH", f"/v1/campaigns/{name}", patch) for name in names]
        )
        answers = []
        while not joinings.done():
            answers.append(bool(ask(cluster, cluster.bidders[0], request("member"))))
            time.sleep(0.1)
        figure = f"during {len(joinings.result())} joinings a member bid on {sum(answers)} of {len(answers)} requests"
        require(sum(answers) >= 0.95 * len(answers), figure)
        return figure


run(check)
