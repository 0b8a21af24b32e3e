"""`ledger settle` must keep an order's day within the daily budget that is stated for it.

A restore loses an order's first daily budget, of $20, and a member's raise. Another member was charged $15 that day,
which is final by the time of the statement. In the control the statement comes on the day itself. Needs libfaketime.
"""

from lib.check import eventually, require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s", horizon="10s")
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "time_zone": TIME_ZONE})
        fleet.create(
            campaign("hats", budget="100", cpm="1000.00", order="spring"),
            campaign("shoes", budget="1", cpm="1000.00", order="spring"),
        )
        require(fleet.bill(fleet.bids("hats", 15)) == {204: 15}, "set-up: the first wins were not taken")
        day, backup = fleet.spend("hats")["day"], fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/shoes", {"daily_budget": "100"})
        bids = fleet.bids("shoes", 20)
        fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": "20"})

        fleet.restore(backup)
        require(fleet.bill(bids) == {204: 20}, "set-up: the wins were not taken after the restore")
        if not CONTROL:
            confirm_clocks(fleet, DAY)
            final = eventually(lambda: fleet.api("GET", f"/v1/campaigns/hats/spend?day={day}").json()["final"], 90, 1)
            require(final, "set-up: the other member's day is not final")
            confirm_clocks(fleet, 2 * DAY)
        file = fleet.dir / "days.csv"
        file.write_text(f"campaign,day,budget\nshoes,{day},100\norders/spring,{day},20\n")
        print(fleet.operate("ledger", "settle", file).stderr.strip())
        charged = fleet.api("GET", f"/v1/orders/spring/spend?day={day}").json()["charged"]
        seen = f"the order's day, for which $20 was stated, is charged ${charged}"
        require(float(charged) <= 20, seen)
        return seen


run(check)
