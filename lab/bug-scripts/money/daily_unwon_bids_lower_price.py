"""A `lowest_cost` price must not fall while a campaign's only bids are open in a long billing window (P15).

Three campaigns have $5 a day at $40. They bid for 15 s and win nothing, and then no request matches for 150 s. The
exchange has `billing_window: 1h`. In the control it has none.
"""

import time
from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

NAMES = ["a", "b", "c"]


def check() -> str:
    exchange = {"name": "default", "key_files": ["secrets/exchange"]} | ({} if CONTROL else {"billing_window": "1h"})
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="20s", exchanges=[exchange])
        fleet.create(*(campaign(name, "5", "40", pacing="even", bid_strategy="lowest_cost") for name in NAMES))
        bids, deadline = sum(len(fleet.bids(name, 1)) for name in NAMES), time.monotonic() + 15
        while time.monotonic() < deadline:
            bids += sum(len(fleet.ask(name)) for name in NAMES)
            time.sleep(0.4)
        time.sleep(150)
        prices = [Decimal(fleet.api("GET", f"/v1/campaigns/{name}/money").json()["paced_cpm"]) for name in NAMES]
        seen = ", ".join(f"${price:.2f}" for price in prices)
        require(min(prices) >= 38, f"with {bids} bids and no win, the prices fell from $40 to {seen}")
        return f"the prices are {seen}"


run(check)
