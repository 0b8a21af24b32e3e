"""`ledger settle` charges an order's campaigns only as far as the order's budget, or what is stated for it.

The order is raised from $10 to $40 after the backup, and four campaigns on two shards bid $20 between them.
"""

import json

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import Fleet, fleet_folder

NAMES = ("a", "b", "c", "d")


def settle(fleet: Fleet, statement: str, due: int) -> str:
    stated = fleet.dir / "stated.csv"
    stated.write_text(statement)
    left: str = fleet.operate("ledger", "settle", stated).stdout
    spend = json.loads(fleet.api("GET", "/v1/orders/o/spend").body)
    require(float(spend["total_charged"]) == due, f"the order should be charged ${due}: {spend}")
    return left


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2)
        members = [campaign(name, budget="100", cpm="1000.00") | {"order": "o"} for name in NAMES]
        fleet.api("PUT", "/v1/orders/o", {"advertiser": members[0]["advertiser"], "total_budget": "10"})
        fleet.create(*members)
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/orders/o", {"total_budget": "40"})
        bids = [bid for name in NAMES for bid in fleet.bids(name, 5)]

        fleet.restore(backup)
        require(fleet.bill(bids) == {204: len(bids)}, "the wins were not acknowledged")
        left = settle(fleet, settle(fleet, "campaign,day,budget\n", 10), 10)
        require("orders/o total_budget" in left and "true" not in left, f"the days should await the order: {left}")
        day = left.splitlines()[1].split(",")[1]
        for total, due in (13, 13), (40, 20):
            settle(fleet, f"campaign,day,budget,total_budget\norders/o,{day},,{total}\n", due)
        return "the order is charged as far as is stated"


run(check)
