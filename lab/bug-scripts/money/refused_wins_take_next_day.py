"""A win belongs to the day of its bid, and money that is taken from a budget shows (M29, R13, R15).

A campaign bids its whole budget just before midnight. The wins come past the horizon, once that day is final, and get
410. That day's budget covers them all. The new day must still bid. With --control the wins never come.
"""

import json
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, shift_to_midnight_in, sleep_until

MIDNIGHT_S, BIDS = 70, 100


def check() -> str:
    midnight = time.time() + MIDNIGHT_S
    options = ["--ledgers", "1", "--horizon", "30s"]
    with (
        environment(faketime(f"+{shift_to_midnight_in(MIDNIGHT_S)}")),
        local_cluster(regions=1, rtt="0", window_s=10, options=options) as cluster,
    ):
        cluster.create([campaign("sale", budget="0.2", time_zone="UTC")])
        exchange, (bidder,) = Exchange(cluster), cluster.bidders
        bids = [exchange.get_bid("sale") for _ in range(BIDS)]
        day = cluster.spend("sale")["day"]
        require(time.time() < midnight, "setup: midnight came too soon")
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        sleep_until(midnight + 60)
        path = f"/v1/campaigns/sale/spend?day={day}"
        require(eventually(lambda: cluster.api("GET", path).json()["final"], 120, 1), "setup: the day is not final")
        if not CONTROL:
            require({exchange.notify(bidder, bid.notice()).status for bid in bids} == {410}, "setup: not all got 410")
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "active"})
        count = 0
        while count < BIDS and eventually(lambda: exchange.ask(bidder, "sale").bids, 10):
            count += 1
        spend = cluster.api("GET", "/v1/campaigns/sale/spend").text.strip()
        require(count == BIDS, f"the new day made {count} of {BIDS} bids, and its spend is {spend}")
        shown = json.loads(spend)["refused_earlier"]
        require(shown == ("0.00" if CONTROL else "0.20"), f"the refused wins are reported as ${shown}")
        return f"the new day made all {BIDS} bids"


run(check)
