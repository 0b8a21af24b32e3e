"""A refused win of a final day must take what that day left of its order's budget, and not today's (W22, K9).

An order has $20 a day in a ledger of two shards. Its only member bids all of it and is paused, and no win comes that
day. Once the day is final, the 20 wins come, and get 410. With --control the ledger has one shard. Needs libfaketime.
"""

import time

from lib.known_common import await_final, next_day, rows
from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

BIDS = 20


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1 if CONTROL else 2, win_window="5s", max_billing_window="5s", horizon="10s")
        fleet.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": str(BIDS)})
        fleet.create(campaign("sale", "1000", "1000.00", order="o", time_zone="UTC"))
        day, bids = fleet.spend("sale")["day"], fleet.bids("sale", BIDS, seconds=90)
        fleet.api("PATCH", "/v1/campaigns/sale", {"status": "paused"})
        next_day(fleet)
        await_final(fleet, "sale", day)
        answers = fleet.bill(bids)
        require(answers == {410: BIDS}, f"set-up: the late wins got {answers}")
        time.sleep(3)
        fleet.api("PATCH", "/v1/campaigns/sale", {"status": "active"})
        bought = 0
        while bought < BIDS and (bids := eventually(lambda: fleet.ask("sale"), 10)):
            bought += fleet.bill(bids)[204]
        (today,) = rows(fleet, "/v1/orders/o/spend")
        figure = (
            f"the final day left ${BIDS}; the order's new day shows refused ${today['refused']} and refused_earlier "
            f"${today['refused_earlier']}, and bought {bought} of {BIDS} impressions"
        )
        require(bought == BIDS, figure)
        return figure


run(check)
