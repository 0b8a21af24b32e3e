"""An `audiences import` that was given up at a frozen node must not replace a later list (U36, R28, R29).

The command is sent to a frozen ledger node, and ended after 8 s. A newer block list goes in through another node, and
is ready. Then the node wakes. With --control nothing is sent to the frozen node.
"""

import signal
import subprocess
import time

from lib.check import child, require, run
from lib.users import CONTROL, blocking, new_id, shop


def check() -> str:
    with shop() as s:
        s.found(ledgers=3)
        fleet, early, late = s.fleet, new_id(), new_id()
        sound, frozen = fleet.ledgers[0], fleet.ledgers[2]
        fleet.create(blocking("shoes", "buyers"))
        s.upload("buyers", [new_id()], at=frozen)
        monday, tuesday = fleet.dir / "monday.txt", fleet.dir / "tuesday.txt"
        monday.write_text(f"{early}\n")
        tuesday.write_text(f"{early}\n{late}\n")

        frozen.signal(signal.SIGSTOP)
        if not CONTROL:
            argv = [
                "audiences",
                "import",
                "buyers",
                monday,
                "--url",
                frozen.url,
                "--token-file",
                fleet.dir / "secrets/token",
            ]
            with child("bin/tamberlane", *argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
                time.sleep(8)
        time.sleep(2)
        fleet.operate("audiences", "import", "buyers", tuesday, at=sound)
        while not s.audience("buyers", at=sound)["ready"]:
            time.sleep(0.2)
        s.bid("shoes", new_id())
        require(s.count("shoes", late) == 0, "set-up: the newer list does not block")

        frozen.signal(signal.SIGCONT)
        time.sleep(8)
        s.bid("shoes", new_id())
        bids, members = s.count("shoes", late), s.audience("buyers", at=sound)["members"]
        figures = (
            f"after the node woke, the list has {members} of 2 members, and its newest user gets {bids} of 40 bids"
        )
        require(bids == 0 and members == 2, figures)
        return figures


run(check)
