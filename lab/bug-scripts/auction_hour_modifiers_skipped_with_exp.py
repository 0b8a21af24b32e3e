#!/usr/bin/env python3
"""P2, P6: every hour of the week has a modifier of 0.25, and an imp whose `exp` reaches into the next hour gets the
full `bid_cpm`.

With --control the imp has no `exp`.
"""

from decimal import Decimal

from auction_common import CONTROL, one_bid, one_region
from lib.check import require, run
from lib.fixtures import campaign, request


def check() -> str:
    by_hour = [{"targeting": {"hours_of_week": list(range(hour, 168, 24))}, "factor": "0.25"} for hour in range(24)]
    with one_region() as cluster:
        cluster.create([campaign("sale", cpm="2", bid_modifiers=by_hour)])
        price = one_bid(cluster, request("sale", None if CONTROL else {"exp": 3600}))["price"]
        figure = f"it bid ${price}, where its price in every hour is $0.5"
        require(price == Decimal("0.5"), figure)
        return figure


run(check)
