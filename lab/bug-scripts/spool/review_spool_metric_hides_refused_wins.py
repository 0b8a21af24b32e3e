"""`tamberlane_bidder_spool_bytes` must not be 0 while the bidder's disk has the only copy of wins.

The manual lets an operator delete a disk whose figure is 0. Here an older backup is restored by mistake, so the ledger
refuses 20 spooled wins. With --control the right backup is restored, and the wins are charged.
Any other metric of the bidder that counts refused wins passes.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        (bidder,) = fleet.bidders
        older = fleet.backup("older.zip")
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", 20)
        newer = fleet.backup("newer.zip")
        fleet.kill(*fleet.ledgers)
        require(fleet.bill(bids, seconds=0) == {503: 20}, "set-up: the wins were not spooled")
        fleet.restore(newer if CONTROL else older)
        eventually(lambda: fleet.metric(bidder, "tamberlane_bidder_spool_bytes") == 0, 30)
        time.sleep(2)
        lines = fleet.client.call("GET", bidder.url + "/metrics").text.splitlines()
        shown = [each for each in lines if not each.startswith("#") and ("spool" in each or "refused_win" in each)]
        is_shown = any(float(each.rpartition(" ")[2]) for each in shown)
        kept = sum(file.stat().st_size for file in fleet.data(bidder).glob("notices-*/*.refused"))
        charged = len(fleet.wins())
        figure = (
            f"{charged} of 20 wins are on record, the disk has {kept} bytes of refused ones, and the metrics say"
            f" {shown}"
        )
        require(charged == 20 or is_shown, figure)
        return figure


run(check)
