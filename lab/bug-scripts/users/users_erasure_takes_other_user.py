"""Erasing one `buyeruid` must not erase another that differs in letter case (U33, U37, R36).

`Kx7Qa` and `kx7qa` are two users to caps and lists. The first is erased. With --control an unrelated id is.
It passes too if the two count as one user everywhere.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"), capped("once"))
        first, second = ({"user": {"buyeruid": cookie}} for cookie in ("Kx7Qa", "kx7qa"))
        s.upload("buyers", ["kx7qa"])
        s.win("once", second)
        s.bid("shoes", new_id())
        time.sleep(2.5)
        require(s.count("once", second) + s.count("shoes", second) == 0, "set-up: the second user gets bids")
        if s.count("shoes", first) == 0:
            return "the two ids are one user"
        s.fleet.admin("DELETE", "/v1/users/" + ("Zz9Qa" if CONTROL else "Kx7Qa"))
        time.sleep(2.5)
        unblocked, lifted = s.count("shoes", second), s.count("once", second)
        figures = f"the user who was not erased gets {unblocked} of 40 bids past a block, and {lifted} past a cap"
        require(unblocked + lifted == 0, figures)
        return figures


run(check)
