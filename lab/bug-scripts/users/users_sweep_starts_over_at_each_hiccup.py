"""U36: what has run out is swept from a store at over a thousand users a second.

A Redis has 60,000 lasting members and 6,000 that run out. It then stands still for 1.5 s after every 10 s, and
has 70 s of good time in all, which is enough at that rate. With --control it never stands still.
"""

import signal
import time

from lib.check import eventually, require, run
from lib.users import CONTROL, filler, shop
from lib.users_common import add, found, live

LASTING, BRIEF, ROUNDS = 60_000, 6_000, 7


def check() -> str:
    with shop() as s:
        store = s.redis()
        found(s, store)
        fleet, empty = s.fleet, store("DBSIZE")
        live(s, "customers"), live(s, "visitors")
        add(s, "customers", filler(LASTING, "c"))
        add(s, "visitors", filler(BRIEF, "v"))
        require(eventually(lambda: store("DBSIZE") >= empty + LASTING + BRIEF, 30), "set-up: the store lacks members")
        time.sleep(10)
        live(s, "visitors", "10s")
        left, good = [], 0.0
        while good < ROUNDS * 10 and (not left or left[-1] > 10):
            if not CONTROL:
                store.process.send_signal(signal.SIGSTOP)
                time.sleep(1.5)
                store.process.send_signal(signal.SIGCONT)
                require(eventually(lambda: fleet.is_ready(s.profiles), 30), "set-up: the store is not fed again")
            time.sleep(10)
            good += 10
            left.append(store("DBSIZE") - empty - LASTING)
        figure = (
            f"of {BRIEF:,} members that have run out, the store still has {left} after each 10 s in which it was fed"
        )
        require(left[-1] <= 10, figure)
        return figure


run(check)
