#!/usr/bin/env python3
"""U9, U38: an erasure takes a device out of every list, in whatever letter case it is named.

The list has an `ifa` that is no UUID in lower case, and it is erased in capitals. A `buyeruid` with that text may be
somebody else, so it stays blocked until the list is replaced. With --control the erasure is in lower case.
"""

import time

from lib.check import require, run
from users_common import CONTROL, blocking, shop


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"))
        s.upload("buyers", ["tv-x1", "other"])
        s.erase("tv-x1" if CONTROL else "TV-X1")
        members = s.audience("buyers")["members"]
        require(members == 1, f"the list still has {members} members")
        time.sleep(2)
        s.bid("shoes", "tv-x1")
        namesake = {"user": {"buyeruid": "tv-x1"}}
        require(CONTROL or s.count("shoes", namesake) == 0, "another user's block was lifted")
        s.upload("buyers", ["other", "new"])
        s.bid("shoes", namesake)
        return "the device left the list, and no other block was lifted"


run(check)
