"""After `ledger confirm-time --back`, an erasure must take a user's counts, and later wins must count (U38, R36).

The ledger's time is ten minutes ahead while every clock is right, and an operator then takes it back. With --control it
was never ahead. Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.false_date import confirm_clocks
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        fleet, erased_after, erased_before = s.fleet, new_id(), new_id()
        (ledger,) = fleet.ledgers
        confirm_clocks(fleet, 0 if CONTROL else 600)
        fleet.stop(ledger)
        ledger.env = {}
        fleet.start(ledger)
        fleet.create(capped("daily"))
        s.win("daily", erased_after)
        s.erase(erased_before)

        fleet.operate("ledger", "confirm-time", "--back")
        time.sleep(35)  # until the bidder has followed
        require(s.count("daily", erased_after) == 0, "set-up: the cap did not hold")
        s.erase(erased_after)
        s.win("daily", erased_before)
        time.sleep(6)
        freed, full, other = (s.count("daily", user) for user in (erased_after, erased_before, new_id()))
        require(other, "set-up: a new user gets no bid")
        seen = (
            f"an erased user gets {freed} of 40 bids, one who filled a cap since an erasure {full}, a new one {other}"
        )
        require(freed and not full, seen)
        return seen


run(check)
