"""G25: a funnel names the group that is in its way, and `binding_budget` gives what is left.

An order in Tokyo spends its $1. After Tokyo's midnight it moves to Los Angeles with $50, and so comes back to the date
that it ended. A new member can't bid there. With --control the order moves with its $1. Needs libfaketime.
"""

import time
from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.money import environment, faketime, shift_to_midnight_in, sleep_until
from lib.fleet import CONTROL, fleet_folder

TOKYO, TOKYO_S = {"time_zone": "Asia/Tokyo"}, 9 * 3600
WEST = {"time_zone": "America/Los_Angeles"}
MIDNIGHT_IN_S = 50


def check() -> str:
    shift, midnight = (shift_to_midnight_in(MIDNIGHT_IN_S) - TOKYO_S) % 86_400, time.time() + MIDNIGHT_IN_S
    with environment(faketime(f"+{shift}")), fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": "1"} | TOKYO)
        fleet.create(campaign("old", "100", "1000.00", order="o", **TOKYO))
        require(fleet.bill(fleet.bids("old", 1)) == {204: 1}, "set-up: the win was not taken")
        require(time.time() < midnight - 2, "set-up: too slow")

        sleep_until(midnight + 4)
        fleet.api("PATCH", "/v1/orders/o", {"daily_budget": None})
        fleet.api("PATCH", "/v1/campaigns/old", {"status": "paused"} | WEST)
        fleet.api("PATCH", "/v1/orders/o", {"daily_budget": "1" if CONTROL else "50"} | WEST)
        fleet.create(campaign("new", "100", "1000.00", order="o", **WEST))
        time.sleep(3)
        bids = sum(len(fleet.ask("new") or time.sleep(0.1) or []) for _ in range(30))
        funnel = fleet.api("GET", "/v1/campaigns/new/funnel").json()
        left, codes = funnel["binding_budget"]["left"], [each["code"] for each in funnel["problems"]]
        figure = f"{bids} of 30 bids, while the funnel shows ${left} left and the problems {codes}"
        require(bids > 0 or (Decimal(left) == 0 and codes), figure)
        return figure


run(check)
