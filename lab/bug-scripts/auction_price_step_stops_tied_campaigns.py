#!/usr/bin/env python3
"""A usual request must get a bid though thousands of campaigns share a price that `price_step` rounds down.

The exchange has the `google` profile and is bid in euros. With --control its step is a millionth.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

CAMPAIGNS, REQUESTS = 10_000, 500
EXCHANGE = {"name": "default", "key_files": ["secrets/exchange"], "profile": "google", "currency": "EUR"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, exchanges=[EXCHANGE | ({"price_step": "0.000001"} if CONTROL else {})])
        fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}})
        fleet.create(*(campaign("news") | {"id": f"c{number}"} for number in range(CAMPAIGNS)), campaign("lone"))
        fleet.bids("lone", 1)
        for _ in range(4 * REQUESTS):  # opens the long window's money, and warms the bidder
            fleet.ask("news")
        bids = sum(len(fleet.ask("news")) for _ in range(REQUESTS))
        figure = f"{CAMPAIGNS} funded campaigns of one price bid on {bids} of {REQUESTS} requests"
        require(bids > REQUESTS / 2, figure)
        return figure


run(check)
