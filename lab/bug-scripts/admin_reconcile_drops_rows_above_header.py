#!/usr/bin/env python3
"""docs/finance.md: `spend reconcile` lists each difference between a bill and the win log, or refuses the bill.

A bill is two files, joined. The first charges $500 for bids that never won, and its header says `Bid ID`. The second is
correct. With --control both headers say `bid_id`.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("sale"))
        bids = fleet.bids("sale", 10)
        lost, won = bids[:5], bids[5:]
        fleet.bill(won)
        first = ["bid_id,cost" if CONTROL else "Bid ID,cost", *(f"{bid.id},100" for bid in lost)]
        second = ["bid_id,cost", *(f"{bid.id},{bid.cost}" for bid in won)]
        bill = fleet.dir / "bill.csv"
        bill.write_text("\n".join(first + second) + "\n")
        result = fleet.operate("spend", "reconcile", bill, "--exchange", "default", must_succeed=False)
        figure = f"reconcile exits {result.returncode} for a bill that is $500 too high: {result.stderr}"
        require(result.returncode != 0, figure)
        return figure


run(check)
