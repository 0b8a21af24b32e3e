"""R27, R31: the days under an order's stated budget keep that figure until they are final.

A restore loses an order's daily budget of $10 and its member's raise. The operator states both, and all 8 wins so far
are charged. Twelve more arrive, and the operator states the member's budget, which the listing names as their limit.
With --control 12 had come before the first statement, so that some stayed written off.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "time_zone": TIME_ZONE})
        fleet.create(campaign("shoes", budget="1", cpm="1000.00", order="spring"))
        day, backup = fleet.spend("shoes")["day"], fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/shoes", {"daily_budget": "100"})
        bids, early = fleet.bids("shoes", 20), 12 if CONTROL else 8
        fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": "10"})

        fleet.restore(backup)
        require(set(fleet.bill(bids[:early])) == {204}, "set-up: the first wins were not taken")
        file, member = fleet.dir / "days.csv", f"campaign,day,budget\nshoes,{day},100\n"
        file.write_text(f"{member}orders/spring,{day},10\n")
        settled = fleet.operate("ledger", "settle", file).stderr
        require("await a statement: 0" in settled, f"set-up: {settled}")

        require(set(fleet.bill(bids[early:])) == {204}, "set-up: the other wins were not taken")
        print(fleet.operate("ledger", "settle").stdout.strip())
        file.write_text(member)
        fleet.operate("ledger", "settle", file)
        charged = fleet.api("GET", f"/v1/orders/spring/spend?day={day}").json()["charged"]
        figure = f"the order's day, whose budget was stated as $10, is charged ${charged}"
        require(Decimal(charged) <= 10, figure)
        return figure


run(check)
