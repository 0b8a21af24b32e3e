"""With every clock right, an erasure must take a user's counts and a cap must end, whatever the ledger's time (U37).

The ledger is founded under a clock ten minutes behind, which is then put right. With --control it was never wrong.
Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.clocks import shifted_clock
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        fleet, erased, waited = s.fleet, new_id(), new_id()
        (ledger,) = fleet.ledgers
        fleet.stop(ledger)
        ledger.env = {} if CONTROL else shifted_clock(-600)
        fleet.start(ledger)
        fleet.operate("ledger", "confirm-time", "--back")
        fleet.stop(ledger)
        ledger.env = {}
        fleet.start(ledger)

        fleet.create(capped("daily"), capped("brief", per="10s"))
        s.win("daily", erased)
        s.win("brief", waited)
        time.sleep(3)
        require(s.count("daily", erased) == 0, "set-up: the cap did not hold")
        s.erase(erased)
        time.sleep(15)
        first, second, other = s.count("daily", erased), s.count("brief", waited), s.count("daily", new_id())
        require(other, "set-up: a new user gets no bid")
        seen = f"an erased user gets {first} of 40 bids, one whose cap of 10 s is over {second}, and a new one {other}"
        require(first and second, seen)
        return seen


run(check)
