"""U9, U38: an erasure takes a device out of every list, in whatever letter case it is named.

A list of devices has an `ifa` that is no UUID in lower case, and it is erased in capitals. The `buyeruid` with that
text is somebody else, so it stays blocked until its own list is replaced.
With --control the erasure is in lower case.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, shop


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"), blocking("hats", "cookies"))
        s.upload("buyers", ["tv-x1", "other"], "?id_type=device")
        s.upload("cookies", ["tv-x1", "other"], "?id_type=user")
        require(s.count("shoes", "Tv-X1") == 0, "set-up: the device is not blocked")
        s.erase("tv-x1" if CONTROL else "TV-X1")
        members = s.audience("buyers")["members"]
        require(members == 1, f"the list still has {members} members")
        time.sleep(2)
        s.bid("shoes", "tv-x1")
        namesake = {"user": {"buyeruid": "tv-x1"}}
        require(CONTROL or s.count("hats", namesake) == 0, "another user's block was lifted")
        s.upload("cookies", ["other", "new"])
        s.bid("hats", namesake)
        return "the device left the list, and no other block was lifted"


run(check)
