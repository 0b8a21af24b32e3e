"""U40: after an erasure later wins count, even if the user was in a list from a false date.

The list is uploaded while the ledger's time is ten minutes ahead, and that is then taken back. With --control it was
never ahead. Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.false_date import confirm_clocks
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        (ledger,) = s.fleet.ledgers
        confirm_clocks(s.fleet, 0 if CONTROL else 600)
        s.fleet.stop(ledger)
        ledger.env = {}
        s.fleet.start(ledger)
        s.fleet.create(capped("daily"))
        s.upload("buyers", [user := new_id()])
        s.fleet.operate("ledger", "confirm-time", "--back")
        time.sleep(35)  # until the bidder has followed
        s.erase(user)
        s.win("daily", user)
        time.sleep(3)
        bids = s.count("daily", user)
        figure = f"{bids} of 40 bids past the cap"
        require(bids == 0, figure)
        return figure


run(check)
