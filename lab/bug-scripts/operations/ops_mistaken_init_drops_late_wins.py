"""A spooled win that came after its window must outlast a mistaken `ledger init`, as a timely one does (R14, R19).

The ledger's disk is lost, and a bidder spools late wins. The operator runs `ledger init`, finds the ledger empty, and
then restores the backup. A supervisor restarts the nodes that exit. The control restores at once.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

SPOOL = "tamberlane_bidder_spool_bytes"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s")
        ledger, broker, bidder = fleet.nodes
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        bids = fleet.bids("shoes", 20)
        time.sleep(9)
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

        fleet.restore(backup)
        eventually(lambda: len(fleet.wins()) == 20, 15)
        wins, files = len(fleet.wins()), list(fleet.data(bidder).glob("notices-0/*"))
        seen = f"{wins} of 20 late spooled wins are on record after the restore, and the spool has {len(files)} files"
        require(wins == 20, seen)
        return seen


run(check)
