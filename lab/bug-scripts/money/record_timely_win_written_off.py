# Expected to fail: timely wins count as late
"""A win that reached a connected region within its window is charged, not written off (R13, R19).

A campaign bids and is then cut to zero, so that only the bids' own money can pay for them. Their wins come in time,
while the only broker restarts, and so go to the bidder's disk. The bidder is killed, and is started again 45 s
later. Its region is never cut off. With --control it is started again at once.
"""

import time

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, await_empty_spool, named

WINDOW_S = 20


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale")])
        exchange, (bidder,) = Exchange(cluster), cluster.bidders
        exchange.get_bid("sale")
        began = time.monotonic()
        bids = [exchange.get_bid("sale") for _ in range(20)]
        cluster.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0"})
        cluster.kill(broker := named(cluster, "us-east-broker-1"))
        statuses = in_parallel(lambda bid: exchange.notify(bidder, bid.notice()).status, bids)
        cluster.kill(bidder)
        require(
            set(statuses) == {503} and time.monotonic() - began < WINDOW_S,
            "could not be judged: the wins were not spooled in time",
        )
        cluster.start(broker)
        time.sleep(0 if CONTROL else 45)
        cluster.start(bidder)
        await_empty_spool(cluster, bidder)
        spend = cluster.spend("sale")
        require(spend["wins"] == len(bids), f"{spend['wins']} of {len(bids)} wins are on record")
        require(
            not spend["written_off"],
            (
                f"{spend['late_wins']} of {len(bids)} timely wins count as late, and ${spend['written_off']} is"
                " written off"
            ),
        )
        return f"all {len(bids)} wins are charged"


run(check)
