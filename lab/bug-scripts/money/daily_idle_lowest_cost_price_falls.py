"""A `lowest_cost` price must not fall while there is no traffic and nothing was won (P15, docs/prices.md).

Three campaigns have a few dollars a day at $40. Each makes one bid, which loses, and then no request matches for 150 s.
In the control their budgets are a hundred times as large.
"""

import time
from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

BUDGETS = {f"c{dollars}": str(dollars * (100 if CONTROL else 1)) for dollars in (1, 2, 5)}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="20s")
        for name, budget in BUDGETS.items():
            fleet.create(campaign(name, budget, "40", pacing="even", bid_strategy="lowest_cost"))
            fleet.bids(name, 1)
        time.sleep(150)
        prices = [Decimal(fleet.api("GET", f"/v1/campaigns/{name}/money").json()["paced_cpm"]) for name in BUDGETS]
        seen = ", ".join(f"${price:.2f}" for price in prices)
        require(min(prices) >= 38, f"with no traffic and no win, the prices fell from $40 to {seen}")
        return f"the prices are {seen}"


run(check)
