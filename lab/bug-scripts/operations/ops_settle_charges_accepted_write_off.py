"""A write-off that an operator has accepted must stay so when `ledger settle` is run again with no file.

A total budget of $10 is raised after the backup, and $20 is bid. After the restore it is raised to $100, for new bids.
The operator states $13 for the old ones, and the day is listed as settled. The budget is an order's, and in the control
the campaign's own.
"""

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme"})
        fleet.create(campaign("shoes", budget="1000", cpm="1000.00", order="spring"))
        owner = "/v1/campaigns/shoes" if CONTROL else "/v1/orders/spring"
        fleet.api("PATCH", owner, {"total_budget": "10"})
        backup = fleet.backup()
        fleet.api("PATCH", owner, {"total_budget": "20"})
        bids = fleet.bids("shoes", 20, seconds=60)

        fleet.restore(backup)
        require(fleet.bill(bids) == {204: 20}, "set-up: the wins were not taken")
        fleet.api("PATCH", owner, {"total_budget": "100"})
        day, file = fleet.spend("shoes")["day"], fleet.dir / "days.csv"
        stated = f"shoes,{day},1000,13\n" if CONTROL else f"shoes,{day},1000,\norders/spring,{day},,13\n"
        file.write_text("campaign,day,budget,total_budget\n" + stated)
        listed = fleet.operate("ledger", "settle", file).stdout
        print(listed)
        require(listed.strip().endswith("true") and fleet.spend("shoes")["charged"] == 13, f"set-up: {listed}")

        print(fleet.operate("ledger", "settle").stderr)
        charged = fleet.spend("shoes")["charged"]
        seen = f"a day that was settled at a stated $13 is charged ${charged} after `ledger settle` with no file"
        require(charged == 13, seen)
        return seen


run(check)
