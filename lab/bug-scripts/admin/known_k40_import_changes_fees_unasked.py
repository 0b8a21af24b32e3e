"""An import must ask before it raises a fee a hundredfold, as it does for a price (K40).

A sheet has a `fee_cpm` of 75 for 0.75. Then a limited token's export, which has no fees, is imported with --replace;
that must keep the fees, be refused, or name them. With --control the sheet's mistake is in `bid_cpm`, and --replace is
left out.
"""

import time
from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        tokens = [
            {"name": "on-call", "role": "operate", "file": "secrets/token"},
            {"name": "acme", "role": "write", "file": "secrets/acme", "advertisers": ["acme"]},
        ]
        fleet.found(ledgers=1, admin_tokens=tokens)
        fleet.create(campaign("sale", fee_cpm="0.75"), campaign("shoes", fee_cpm="0.75", fee_percent="15"))
        faults, sheet = [], fleet.dir / "sheet.csv"

        def fee(name: str) -> Decimal:
            return Decimal(fleet.api("GET", f"/v1/campaigns/{name}").json().get("fee_cpm") or 0)

        sheet.write_text("id,bid_cpm\nsale,200\n" if CONTROL else "id,fee_cpm\nsale,75\n")
        done = fleet.operate("campaigns", "import", sheet, must_succeed=False)
        print(done.returncode, done.stdout, done.stderr)
        if done.returncode == 0:
            time.sleep(3)
            fleet.bill(fleet.bids("sale", 1))
            faults.append(
                f"a fee of {fee('sale')} was taken, and a win of $0.002 is charged ${fleet.wins()[0]['charged']}"
            )

        limited = {"Authorization": f"Bearer {(fleet.dir / 'secrets/acme').read_text().strip()}", "Accept": "text/csv"}
        sheet.write_bytes(fleet.api("GET", "/v1/campaigns", headers=limited).body)
        done = fleet.operate("campaigns", "import", sheet, *[] if CONTROL else ["--replace"], must_succeed=False)
        print(done.returncode, done.stdout, done.stderr)
        if fee("shoes") == 0 and "fee" not in done.stdout + done.stderr:
            faults.append(f"--replace removed the fees, and said only: {(done.stdout + done.stderr).strip()[:120]}")
        require(not faults, "; ".join(faults))
        return "the steep raise was refused, and the fees were kept or named"


run(check)
