"""R36, U16, U18: an erasure lifts no cap of another user, whose id differs in letter case.

That user has a second `eids` id, or a bid that is billed after the erasure. With --control unrelated ids are erased.
"""

import time

from lib.check import Json, require, run, run_parts
from lib.users import CONTROL, capped, new_id, shop

SOURCE = "ids.example"


def eids(*ids: str) -> Json:
    return {"user": {"eids": [{"source": SOURCE, "uids": [{"id": each} for each in ids]}]}}


def check() -> str:
    with shop() as s:
        s.found(exchanges=[{"name": "default", "key_files": ["secrets/exchange"], "eid_sources": [SOURCE]}])
        s.fleet.create(capped("once"), capped("short", 1, "10s"))

        def held_back(name: str, user: Json) -> None:
            time.sleep(3)
            s.bid(name, new_id())
            bids = s.count(name, user)
            require(bids == 0, f"{bids} of 40 bids past the cap of a user who was not erased")

        def second_id() -> None:
            first = new_id()
            s.win("once", eids(first, "kx7qa"))
            held_back("once", eids(first))
            s.erase("Zz9Qa" if CONTROL else "Kx7Qa")
            held_back("once", eids(first))

        def open_bid() -> None:
            user = {"user": {"buyeruid": "mx7qa"}}
            bid = s.bid("short", user)
            s.erase("Zz8Qa" if CONTROL else "Mx7Qa")
            time.sleep(8)
            require(s.fleet.bill([bid]) == {204: 1}, "set-up: a win was not acknowledged")
            held_back("short", user)

        return run_parts({"second id": second_id, "open bid": open_bid})


run(check)
