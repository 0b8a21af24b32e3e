"""R36, U38: a win counts for every id that its request gave for the user, and the erasure of any of them ends it.

A request has several ids of one `eids` source, or a hex `buyeruid` in mixed case. With --control every later call
names the first id, as it was sent.
"""

import time

from lib.check import require, run, run_parts
from lib.users import CONTROL, blocking, capped, new_id, shop

SOURCE = "ids.example"


def eids(*ids: str) -> dict:
    return {"user": {"eids": [{"source": SOURCE, "uids": [{"id": each} for each in ids]}]}}


def cookie(text: str) -> dict:
    return {"user": {"buyeruid": text}}


def check() -> str:
    with shop() as s:
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "eid_sources": [SOURCE]}
        s.found(store := s.redis(), exchanges=[exchange])
        s.fleet.create(capped("once"), capped("twice", 2), blocking("shoes", "buyers"))
        other = 0 if CONTROL else -1

        def held_back(name: str, user: dict) -> None:
            time.sleep(2.5)
            s.bid(name, new_id())
            bids = s.count(name, user)
            require(bids == 0, f"{bids} of 40 bids")

        def cap() -> None:
            ids = [new_id() for _ in range(4)]
            s.win("once", eids(*ids))
            held_back("once", eids(ids[other]))

        def once() -> None:
            both = eids(new_id(), new_id())
            s.win("twice", both)
            time.sleep(2.5)
            s.win("twice", both)
            held_back("twice", both)

        def erasure() -> None:
            ids = [new_id(), new_id()]
            s.win("once", eids(*ids))
            held_back("once", eids(*ids))
            s.erase(ids[other])
            time.sleep(2.5)
            require(s.count("once", eids(ids[0])) > 0, "the win still counts")
            store("FLUSHALL")
            s.bid("once", new_id())
            require(s.count("once", eids(*ids)) > 0, "a rebuild brought the win back")

        def hex_cap() -> None:
            s.win("once", cookie(sent := "9774D56d682E549c"))
            held_back("once", cookie(sent if CONTROL else sent.lower()))

        def hex_list() -> None:
            s.upload("buyers", [sent := "1234D56d682E549c"])
            held_back("shoes", cookie(sent if CONTROL else sent.upper()))

        return run_parts(
            {"cap": cap, "counted once": once, "erasure": erasure, "hex cap": hex_cap, "hex list": hex_list}
        )


run(check)
