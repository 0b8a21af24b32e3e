"""A campaign whose bids are still open must not be deleted, nor its timely wins written off, after a restore.

It bids $5 of its $100 after the backup, and is archived and deleted before the wins come. The control restarts the
fleet in place of the restore.
"""

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import restart, restore
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("shoes", budget="100", cpm="1000.00"))
        backup = fleet.backup()
        bids = fleet.bids("shoes", 5)

        restart(fleet) if CONTROL else restore(fleet, backup)
        fleet.api("PATCH", "/v1/campaigns/shoes", {"status": "archived"})
        deletion = fleet.admin("DELETE", "/v1/campaigns/shoes")
        require(fleet.bill(bids) == {204: 5}, "the wins were not acknowledged")
        print(fleet.operate("ledger", "settle").stdout)
        charged, written_off = (sum(float(win[name]) for win in fleet.wins()) for name in ("charged", "written_off"))
        seen = (
            f"with 5 bids open, DELETE got {deletion.status}; of their $5 under a budget of $100, "
            f"${charged:.0f} is charged and ${written_off:.0f} written off, after `ledger settle` too"
        )
        require(deletion.status != 204 and written_off == 0, seen)
        return seen


run(check)
