"""Spooled wins must come on record once a passing read error has ended (R19, M19).

A bidder spools 100 wins and restarts. Reads of the spool file fail for 15 s, and then work.
With --control they fail for only 3 s.
"""

import time
from collections import Counter

from lib.check import LIB, command, eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 100


def check() -> str:
    with fleet_folder() as fleet:
        shim, flag = fleet.dir / "read_errors.so", fleet.dir / "failing"
        command("gcc", "-shared", "-fPIC", "-o", shim, LIB / "spool_read_errors.c")
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        (bidder,), (broker,) = fleet.bidders, fleet.brokers
        bids = fleet.bids("shoes", WINS)
        fleet.kill(broker)
        answers = Counter(in_parallel(lambda bid: fleet.notify(bid.notice()), bids, WINS))
        require(answers == {503: WINS}, f"the wins got {dict(answers)}")
        fleet.stop(bidder)
        (file,) = fleet.data(bidder).glob("notices-*/*.spool")
        file.with_suffix(".copy").unlink(missing_ok=True)  # It would give the wins at once.

        fleet.start(broker)
        flag.touch()
        bidder.env = {"LD_PRELOAD": str(shim), "FAILING_FILE": str(file), "FAILING_WHILE": str(flag)}
        fleet.launch(bidder)
        require(eventually(lambda: "Cannot forward" in fleet.log(bidder), 60), "no read failed")
        time.sleep(3 if CONTROL else 15)
        flag.unlink()
        eventually(lambda: len(fleet.wins()) == WINS, 30, 0.5)
        figure = (
            f"{len(fleet.wins())} of {WINS} wins are on record, spool_bytes is "
            f"{fleet.metric(bidder, 'tamberlane_bidder_spool_bytes'):.0f}, and the folder has "
            f"{[each.name for each in file.parent.iterdir()]}"
        )
        require(len(fleet.wins()) == WINS, figure)
        return figure


run(check)
