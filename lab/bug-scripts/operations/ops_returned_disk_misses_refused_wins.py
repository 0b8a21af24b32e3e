"""Spooled wins that other books refused must reach their own ledger when it returns (R19).

The ledger's volume is not mounted, and a bidder spools wins. The operator runs `ledger init` on the empty folder, and
restarts the broker. The bidder exits. The operator then mounts the volume, and starts all. The control has no `init`.
"""

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

SPOOL = "tamberlane_bidder_spool_bytes"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        ledger, broker, bidder = fleet.nodes
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", 20)
        fleet.kill(ledger)
        volume = fleet.data(ledger).rename(fleet.dir / "volume")
        answers = in_parallel(lambda bid: fleet.notify(bid.notice()), bids)
        require(set(answers) == {503} and fleet.metric(bidder, SPOOL) > 0, "set-up: the wins were not spooled")

        if not CONTROL:
            fleet.prepare(ledger, "init")
            fleet.start(ledger)
            require(eventually(lambda: not broker.is_running(), 60), "set-up: the broker did not exit")
            fleet.start(broker)
            require(eventually(lambda: not bidder.is_running(), 60), "set-up: the bidder did not exit")

        fleet.kill(*fleet.nodes)
        fleet.wipe(ledger)
        volume.rename(fleet.data(ledger))
        fleet.start(*fleet.nodes)
        eventually(lambda: len(fleet.wins()) == 20, 15)
        wins, left = len(fleet.wins()), fleet.metric(bidder, SPOOL)
        seen = f"{wins} of 20 spooled wins are on record in their own ledger, and the spool shows {left:.0f} bytes"
        require(wins == 20, seen)
        return seen


run(check)
