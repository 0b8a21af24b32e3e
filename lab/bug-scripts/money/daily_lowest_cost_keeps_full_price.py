"""A small `lowest_cost` plan that buys in a long billing window stays at its `bid_cpm`, and skips most matches.

Three flights have $2 for 17 minutes at $10, and win every bid. The exchange has `billing_window: 1h`, as the `google`
profile does. In the control it has none. The promise is about four minutes, so the script takes that long.
"""

import time
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from lib.agency import CONTROL, one_region
from lib.check import eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

NAMES = ["a", "b", "c"]


def check() -> str:
    settings = {"name": "default"} | ({} if CONTROL else {"billing_window": "1h"})
    with one_region(exchanges=[settings], window_s=20) as cluster:
        end = f"{datetime.now(UTC) + timedelta(minutes=17):%Y-%m-%dT%H:%M:%SZ}"
        flight = {"pacing": "flight", "total_budget": "2", "end_time": end, "bid_strategy": "lowest_cost"}
        exchange = Exchange(cluster)

        def prices() -> list[Decimal]:
            return [Decimal(cluster.api("GET", f"/v1/campaigns/{name}/money").json()["paced_cpm"]) for name in NAMES]

        with exchange.traffic(NAMES, 7, exchange.bill, threads=1):
            time.sleep(3)
            cluster.create([campaign(name, "100", "10", **flight) for name in NAMES])
            fell = eventually(lambda: max(prices()) <= Decimal("9.6"), 245, 2)
        exchange.settle()
        bids = sum(len(exchange.bids(name)) for name in NAMES)
        seen = f"the prices are {', '.join(map(str, prices()))}, after {bids} bids on {len(exchange.auctions)} matches"
        require(fell, f"after four minutes {seen}")
        return seen


run(check)
