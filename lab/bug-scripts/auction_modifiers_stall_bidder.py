#!/usr/bin/env python3
"""X13, P34, B7: one campaign's modifiers hold a bidder's thread far past 2 ms, and other campaigns' answers are late.

The campaign has 100 creatives and 1,000 modifiers, one for each site, that name its 30 deals. Eight requests a second
offer those deals above the modified price. With --control the modifiers name no deals, which gives the same prices.
"""

import statistics
import time

from auction_common import CONTROL, is_taken_silently, one_bid, one_region, post
from lib.check import Json, in_parallel, require, run
from lib.client import Call
from lib.fixtures import banner, campaign, request

DEALS = [f"deal-{number}" for number in range(30)]
SECONDS = 10


def check() -> str:
    sites = ["large.example", *(f"site{number}.example" for number in range(999))]
    named = {} if CONTROL else {"deals": DEALS}
    large = campaign(
        "large",
        advertiser="large",
        targeting={"deals": DEALS},
        creatives=[banner(id=f"c{number}") for number in range(100)],
        bid_modifiers=[{"targeting": {"properties": [site]} | named, "factor": "0.5"} for site in sites],
    )
    costly = request("large", {"pmp": {"deals": [{"id": deal, "bidfloor": 1.5} for deal in DEALS]}}, tmax=80)
    with one_region(options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("plain")])
        one_bid(cluster, request("plain"))
        is_taken_silently(cluster, large, "bid_modifiers")
        if cluster.admin("GET", "/v1/campaigns/large").status == 404:
            return "the campaign is refused"
        one_bid(cluster, request("large", {"pmp": {"deals": [{"id": DEALS[0]}]}}))
        alone = [post(cluster, costly) for _ in range(40) if not time.sleep(0.05)][20:]
        began = time.monotonic()

        def send(planned: tuple[float, Json]) -> Call:
            time.sleep(max(0, began + planned[0] - time.monotonic()))
            return post(cluster, planned[1])

        plan = [(at / 50, request("plain", tmax=80)) for at in range(50 * SECONDS)]
        plan = sorted(plan + [(at / 8, costly) for at in range(8 * SECONDS)], key=lambda each: each[0])
        others = [call for call in in_parallel(send, plan, 24) if b"plain" in call.request]
    cost_ms = 1000 * statistics.median(call.answered - call.began for call in alone)
    late = sum(call.answered - call.began > 0.07 for call in others)
    figure = (
        f"a request with the deals takes {cost_ms:.1f} ms; of another advertiser's {len(others)} requests, "
        f"{late} were answered late and {sum(call.status != 200 for call in others)} got no bid"
    )
    require(cost_ms < 15 and late < 0.15 * len(others), figure)
    return figure


run(check)
