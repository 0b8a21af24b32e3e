"""A store that restarts from an old dump must not put a replaced list back in force (R37, U29, U33).

A block list is replaced by a large one that has a new user, and is ready. Redis is killed, and starts from a dump that
was saved before the replacement. With --control the dump is saved after it.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, filler, new_id, shop


def check() -> str:
    with shop() as s:
        store = s.redis()
        s.found(store)
        buyer, stranger = new_id(), new_id()
        s.fleet.create(blocking("shoes", "buyers"))
        s.upload("buyers", [new_id()])
        store("SAVE")
        s.upload("buyers", [buyer, *filler(1_500_000)])
        if CONTROL:
            store("SAVE")
        s.bid("shoes", stranger)
        require(s.count("shoes", buyer) == 0, "set-up: the new list does not block")

        store.kill()
        store.start()
        began, wrong, right = time.monotonic(), [], 0
        while (now := time.monotonic() - began) < 20 or (not right and now < 90):
            wrong += [now] if s.ask("shoes", buyer) else []
            right += bool(s.ask("shoes", stranger))
            time.sleep(0.01)
        if wrong:
            span = f"from {wrong[0]:.1f} s to {wrong[-1]:.1f} s after the store's restart"
            require(False, f"a user on the ready block list got {len(wrong)} bids, {span}")
        require(right, "bidding did not come back")
        return f"the blocked user got no bid, and another got {right}"


run(check)
