"""`ledger settle` with no file must keep within an order's stated budget, also after a further win (R27, R31).

A restore loses an order's daily budget of $10 and its member's raise. The operator states both, and accepts what stays
written off. One more win then arrives, and the operator lists the days again. In the control it came with the others.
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
        bids = fleet.bids("shoes", 20)
        fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": "10"})

        fleet.restore(backup)
        require(set(fleet.bill(bids if CONTROL else bids[1:])) == {204}, "set-up: the wins were not taken")
        file = fleet.dir / "days.csv"
        file.write_text(f"campaign,day,budget\nshoes,{day},100\norders/spring,{day},10\n")
        settled = fleet.operate("ledger", "settle", file).stderr
        require("await a statement: 0" in settled and fleet.spend("shoes")["charged"] == 10, f"set-up: {settled}")

        require(fleet.bill(bids[:1]) == {204: 1}, "set-up: the last win was not taken")
        print(fleet.operate("ledger", "settle").stderr.strip())
        charged = fleet.api("GET", f"/v1/orders/spring/spend?day={day}").json()["charged"]
        seen = f"the order's day, which was settled at $10, is charged ${charged}"
        require(Decimal(charged) <= 10, seen)
        return seen


run(check)
