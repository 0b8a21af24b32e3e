# Expected to fail: after the true budget was stated
"""After a restore, wins at a price of zero that the backup's budget can't cover never pay their `fee_cpm`.

The budget was raised after the backup, and the operator states the true one to `ledger settle`.
With --control those wins have a price of one cent a thousand in place of zero.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

PRICE = "0.01" if CONTROL else "0"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="10s", horizon="10m")
        fleet.create(campaign("sale", budget="0.01", fee_cpm="0.75"))
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0.50"})
        bids = fleet.bids("sale", 80)
        require(set(fleet.bill(bids, price=PRICE)) == {204}, "set-up: a win was not acknowledged")
        before = fleet.spend("sale")

        fleet.kill(*fleet.nodes)
        fleet.restore(backup)
        require(set(fleet.bill(bids, price=PRICE)) == {204}, "set-up: a win that was sent again was not acknowledged")
        listed = fleet.operate("ledger", "settle").stdout
        (fleet.dir / "days.csv").write_text(f"campaign,day,budget\nsale,{before['day']},0.50\n")
        said = fleet.operate("ledger", "settle", fleet.dir / "days.csv").stderr
        print(listed, said, flush=True)
        after = fleet.spend("sale")
        seen = (
            f"80 wins paid ${before['fees']} in fees before the restore, and ${after['fees']} after the true budget was"
            f" stated; `ledger settle` {'listed' if 'sale' in listed else 'did not list'} the day"
        )
        require(Decimal(after["fees"]) == Decimal(before["fees"]) and after["wins"] == 80, seen)
        return seen


run(check)
