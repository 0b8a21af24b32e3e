#!/usr/bin/env python3
"""P7: a modifier that can't be judged, as when the request names no country, does not apply.

The modifier is a tenth for everywhere but the USA, as `blocked_countries`. With --control it lists `countries`.
"""

from auction_common import CONTROL, one_bid, one_region
from lib.check import require, run
from lib.fixtures import campaign, request


def check() -> str:
    abroad = {"countries": ["DEU", "FRA"]} if CONTROL else {"blocked_countries": ["USA"]}
    with one_region() as cluster:
        cluster.create([campaign("sale", cpm="2", bid_modifiers=[{"targeting": abroad, "factor": "0.1"}])])
        price = one_bid(cluster, request("sale"))["price"]
        figure = f"a request that names no country got a bid of ${price}, where `bid_cpm` is $2"
        require(price == 2, figure)
        return figure


run(check)
