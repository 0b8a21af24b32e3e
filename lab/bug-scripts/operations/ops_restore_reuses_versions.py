"""An export from before a restore must not undo a cut that was made after it (A5, B5).

A campaign is edited after the backup, and exported. The fleet is restored, and the budget is lowered, as step 5 of the
manual says. The export is then imported, and must be refused as stale. With --control the fleet is only stopped and
started.
"""

from decimal import Decimal

from lib.check import require, run
from lib.exchange import total
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes", budget="5000", cpm="100"))
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/shoes", {"bid_cpm": "120"})
        sheet = fleet.dir / "monday.csv"
        sheet.write_text(fleet.operate("campaigns", "export", "--format", "csv").stdout)
        exported = fleet.api("GET", "/v1/campaigns/shoes").json()["version"]

        if CONTROL:
            fleet.stop_all()
            fleet.start(*fleet.nodes)
        else:
            fleet.restore(backup)
        cut = fleet.api("PATCH", "/v1/campaigns/shoes", {"daily_budget": "600", "status": "paused"}).json()
        fleet.operate("bidding", "start")
        imported = fleet.operate("campaigns", "import", sheet, must_succeed=False)
        now = fleet.api("GET", "/v1/campaigns/shoes").json()
        if now["status"] == "active":
            print(f"the paused campaign bids ${total(fleet.bids('shoes', 10))}", flush=True)
        require(
            imported.returncode != 0 and now["status"] == "paused" and Decimal(now["daily_budget"]) == 600,
            (
                f"the export has version {exported} and the later cut {cut['version']}; the import exited "
                f"{imported.returncode}, and the campaign is {now['status']} with ${now['daily_budget']}"
            ),
        )
        return "the old export was refused, and the cut stands"


run(check)
