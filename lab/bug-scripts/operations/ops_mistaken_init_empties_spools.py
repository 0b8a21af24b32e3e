"""A spooled win must stay on disk until it is on record, or a restore lacks its campaign (R19, M19).

The ledger's disk is lost, and a bidder spools wins. The operator runs `ledger init`, finds the ledger empty, and then
restores the backup. A supervisor restarts the nodes that exit. The control restores at once.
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
        backup = fleet.backup()
        bids = fleet.bids("shoes", 20)
        fleet.kill(ledger)
        fleet.wipe(ledger)
        answers = in_parallel(lambda bid: fleet.notify(bid.notice()), bids)
        require(set(answers) == {503} and fleet.metric(bidder, SPOOL) > 0, "set-up: the wins were not spooled")

        if not CONTROL:
            fleet.prepare(ledger, "init")
            fleet.start(ledger)
            for node in broker, bidder:
                require(eventually(lambda: not node.is_running(), 60), f"set-up: {node.name} did not exit")
                fleet.start(node)
            eventually(lambda: fleet.metric(bidder, SPOOL) == 0, 15)

        fleet.restore(backup)
        eventually(lambda: len(fleet.wins()) == 20, 15)
        wins, left = len(fleet.wins()), fleet.metric(bidder, SPOOL)
        seen = f"{wins} of 20 spooled wins are on record after the restore, and the spool has {left:.0f} bytes"
        require(wins == 20, seen)
        return seen


run(check)
