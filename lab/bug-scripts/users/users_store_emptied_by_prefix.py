"""A store that is emptied key by key must lift no cap and no block (U23, U26, R37).

The operator empties it as one does a shared server: SCAN for `tl*`, and UNLINK each page. With --control, FLUSHALL.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, capped, filler, new_id, shop


def check() -> str:
    with shop() as s:
        store = s.redis()
        s.found(store)
        seen, buyers = [new_id() for _ in range(30)], filler(60_000)
        s.fleet.create(capped("once"), blocking("shoes", "buyers"))
        for user in seen:
            s.win("once", user)
        s.upload("buyers", buyers)
        time.sleep(2)

        began, cursor = time.monotonic(), None
        if CONTROL:
            store("FLUSHALL")
        while not CONTROL and cursor != b"0":
            cursor, keys = store("SCAN", cursor or 0, "MATCH", "tl*", "COUNT", 100)
            if keys:
                store("UNLINK", *keys)
            time.sleep(0.02)  # It stands for a larger store, which takes seconds to empty.
        took = time.monotonic() - began
        time.sleep(10)
        s.bid("once", new_id()), s.bid("shoes", new_id())
        lifted = sum(bool(s.count("once", user, 2)) for user in seen)
        unblocked = sum(bool(s.count("shoes", user, 2)) for user in buyers[:200])
        figures = (
            f"10 s after the store was emptied (in {took:.0f} s), {lifted} of 30 capped users and {unblocked} of 200 "
            f"blocked ones get bids; it has {store('DBSIZE')} keys, and the audience "
            f"is ready: {s.audience('buyers')['ready']}"
        )
        require(lifted + unblocked == 0, figures)
        return figures


run(check)
