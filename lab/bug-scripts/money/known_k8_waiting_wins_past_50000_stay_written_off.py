"""A late win must be charged if its day's free money covers it, however many wait (R14, K8).

A bidder spools 52,000 wins, and is down until their day is final. It returns on a day whose budget is cut to zero, and
that is then raised. With --control there are 48,000. Needs libfaketime.
"""

from decimal import Decimal

from lib.known_common import await_final, next_day
from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder
from lib.spool import many_bids, send

WINS = 48_000 if CONTROL else 52_000


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="20s", max_billing_window="20s", horizon="30s")
        fleet.create(campaign("sale", "1000"))
        day = fleet.spend("sale")["day"]
        bids = many_bids(fleet, "sale", WINS)
        fleet.kill(*fleet.brokers)
        answers = send(fleet, bids, 10_000)
        require(answers == {"503": WINS}, f"set-up: the wins got {dict(answers)}")
        fleet.kill(*fleet.bidders)
        next_day(fleet)
        fleet.start(*fleet.brokers)
        fleet.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0"})
        await_final(fleet, "sale", day)
        fleet.start(*fleet.bidders)
        require(eventually(lambda: fleet.spend("sale")["wins"] == WINS, 90, 1), f"set-up: {fleet.spend('sale')}")
        fleet.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "1000"})
        require(eventually(lambda: fleet.spend("sale")["charged"], 90, 1), "no waiting win was charged in 90 s")
        before = None
        while (left := fleet.spend("sale")["written_off"]) and left != before:
            before = left
            eventually(lambda: fleet.spend("sale")["written_off"] != left, 70, 1)
        figure = f"{left / Decimal('0.002'):.0f} of {WINS} wins stay written off, and both days have over $890 free"
        require(not left, figure)
        return figure


run(check)
