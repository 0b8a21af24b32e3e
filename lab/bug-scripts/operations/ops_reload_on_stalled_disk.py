"""A bidder whose disk stalls must go on bidding and committing wins, also while a signing key is added (M21, O22).

The bidder's disk stops taking writes. Step 1 of the runbook's key rotation is then made, and 20 wins arrive.
With --control the disk stalls in the same way, and the fleet file is left alone.
With --other-edit an exchange is added in place of the key.
"""

import sys
import time
from collections import Counter

from lib.check import LIB, command, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 20


def check() -> str:
    with fleet_folder() as fleet:
        shim, flag = fleet.dir / "frozen.so", fleet.dir / "frozen"
        command("gcc", "-shared", "-fPIC", "-o", shim, LIB / "ops_frozen_disk.c")
        fleet.lay_out(ledgers=1)
        (bidder,) = fleet.bidders
        bidder.env = {"LD_PRELOAD": str(shim), "FROZEN_FOLDER": str(fleet.data(bidder)), "FROZEN_WHILE": str(flag)}
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", WINS)

        flag.touch()
        if "--other-edit" in sys.argv:
            fleet.settings["exchanges"].append({"name": "new", "key_files": ["secrets/exchange"]})
            fleet.save()
        elif not CONTROL:
            fleet.settings["signing"]["keys"].append({"id": 2, "file": "secrets/signing-2"})
            fleet.save()
            fleet.cli("config", "keygen", fleet.file)
        time.sleep(4)
        answers = Counter(in_parallel(lambda bid: fleet.notify(bid.notice()), bids))
        later_bids = sum(len(fleet.ask("shoes")) for _ in range(WINS))
        fleet.kill(bidder)
        flag.unlink()
        fleet.start(bidder)
        time.sleep(3)
        figures = (
            f"the wins got {dict(answers)}, where 0 is no answer in 15 s; {later_bids} of {WINS} requests got a bid; "
            f"after a restart {len(fleet.wins())} of {WINS} wins are on record"
        )
        require(answers == {204: WINS} and later_bids > 0, figures)
        return figures


run(check)
