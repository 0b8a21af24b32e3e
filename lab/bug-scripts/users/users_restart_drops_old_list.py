"""Until a new list is ready the old one must hold, also if the profiles node restarts beside its store (U29).

A block list is replaced by a large one, and the profiles node is restarted while that loads. With --control it is not.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, blocking, capped, filler, new_id, shop


def check() -> str:
    with shop() as s:
        s.found(s.redis())
        fleet = s.fleet
        fleet.create(blocking("shoes", "buyers"), capped("hats"))
        s.upload("buyers", [new_id()])
        s.bid("shoes", new_id())
        s.upload("buyers", filler(1_500_000), wait=False)
        if not CONTROL:
            fleet.stop(s.profiles)
            fleet.start(s.profiles)
        eventually(lambda: s.ask("hats", new_id()), 30)
        began, shoes, hats = time.monotonic(), 0, 0
        while time.monotonic() - began < 20:
            more = s.count("shoes", new_id(), 20), s.count("hats", new_id(), 20)
            time.sleep(1)
            if s.audience("buyers")["ready"]:
                break
            shoes, hats = shoes + more[0], hats + more[1]
        require(hats >= 10, f"set-up: only {hats} capped bids were made while the list loaded")
        seconds = time.monotonic() - began
        seen = f"in {seconds:.0f} s of loading, the campaign that blocks the list made {shoes} bids, and another {hats}"
        require(shoes, seen)
        return seen


run(check)
