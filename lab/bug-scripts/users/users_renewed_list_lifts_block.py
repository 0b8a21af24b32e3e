"""U29, U33: a user who is in a blocked audience's old list and in its successor never gets a bid.

A list with a `ttl` is renewed in time, while the profiles node is frozen. The node goes on after the old end,
and takes some seconds to load the new list. With --control the old list lasts an hour.
"""

import signal
import time

from lib.check import require, run
from lib.users import CONTROL, blocking, filler, new_id, shop

TTL_S = 20


def check() -> str:
    with shop() as s:
        s.found(s.redis())
        s.fleet.create(blocking("shoes", "buyers"))
        ids = [buyer := new_id(), *filler(300_000)]
        ends = time.monotonic() + TTL_S
        s.upload("buyers", [buyer], "?ttl=1h" if CONTROL else f"?ttl={TTL_S}s")
        s.bid("shoes", new_id())
        require(s.count("shoes", buyer) == 0, "set-up: the user is not blocked")

        s.profiles.signal(signal.SIGSTOP)
        s.upload("buyers", ids, "?ttl=1h", wait=False)
        early = ends - time.monotonic()
        require(early > 0, "set-up: the renewal came too late")
        time.sleep(early + 1)
        s.profiles.signal(signal.SIGCONT)

        bids = requests = 0
        while not s.audience("buyers")["ready"]:
            require(time.monotonic() < ends + 120, "set-up: the new list did not load")
            bids, requests = bids + s.count("shoes", buyer, 20), requests + 20
        s.bid("shoes", new_id())
        seen = f"the list was renewed {early:.0f} s before its end, and its user got {bids} bids in {requests} requests"
        require(bids == 0, seen)
        return seen


run(check)
