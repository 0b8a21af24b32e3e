"""A `lowest_cost` price must not fall while every bid loses, and the campaign is behind its plan (P15).

Three flights have $2 for 17 minutes at $10, and win nothing. The exchange has `billing_window: 1h`, as the `google`
profile does. In the control it has none.
"""

import time
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

NAMES = ["a", "b", "c"]


def check() -> str:
    exchange = {"name": "default", "key_files": ["secrets/exchange"]} | ({} if CONTROL else {"billing_window": "1h"})
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="20s", exchanges=[exchange])
        end = f"{datetime.now(UTC) + timedelta(minutes=17):%Y-%m-%dT%H:%M:%SZ}"
        flight = {"pacing": "flight", "total_budget": "2", "end_time": end, "bid_strategy": "lowest_cost"}
        fleet.create(*(campaign(name, "100", "10", **flight) for name in NAMES))
        bids, deadline = 0, time.monotonic() + 150
        while time.monotonic() < deadline:
            bids += sum(len(fleet.ask(name)) for name in NAMES)
            time.sleep(0.4)
        prices = [Decimal(fleet.api("GET", f"/v1/campaigns/{name}/money").json()["paced_cpm"]) for name in NAMES]
        seen = ", ".join(f"${price:.2f}" for price in prices)
        require(min(prices) >= Decimal("9.5"), f"with {bids} bids and no win, the prices fell from $10 to {seen}")
        return f"the prices are {seen}"


run(check)
