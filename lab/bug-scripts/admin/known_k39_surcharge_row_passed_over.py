"""`spend reconcile` must not pass over a row that may be a charge (F10, K39).

A bill has four bids, and a row whose label adds something to a total and whose amount equals the bids' sum.
With --control the label is `Total fees`, which the command lists.
"""

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("sale"))
        bids = fleet.bids("sale", 4)
        require(fleet.bill(bids) == {204: 4}, "set-up: the wins were not saved")
        bill = fleet.dir / "bill.csv"

        def agrees(*more: str) -> bool:
            bill.write_text("\n".join(["bid_id,cost", *(f"{bid.id},0.002" for bid in bids), *more]) + "\n")
            return (
                fleet.operate("spend", "reconcile", bill, "--exchange", "default", must_succeed=False).returncode == 0
            )

        require(agrees("Total,0.008"), "set-up: a plain bill does not agree")
        labels = ["Total fees"] if CONTROL else ["Total + 20%", "100% of total"]
        passed = [label for label in labels if agrees(f"{label},0.008")]
        if not CONTROL and agrees("Total + 20%,0.0096"):
            passed.append("Total + 20%, with an amount that is 20% more")
        require(not passed, f"reconcile exits 0 on bills with a further row that is labelled {passed}")
        return "each such row was listed or refused"


run(check)
