"""R36, R37, U23: a store that is stale or set back lifts no cap.

The machine of the store and the profiles node crashes. The store starts from its last dump with a clock that is ten
minutes behind, and the profiles node stays down. Since that dump a user has filled a cap, and another was erased.
With --control the clock is right. Needs libfaketime and valkey-server, as Debian's Redis does not start under it.
"""

import shutil
import time

from lib.check import eventually, require, run
from lib.clocks import shifted_clock
from lib.users import CONTROL, capped, new_id, shop, targeting


def check() -> str:
    require(shutil.which("valkey-server"), "this check needs valkey-server")
    with shop() as users:
        fleet, store, seen, erased = users.fleet, users.redis(), new_id(), new_id()
        users.found(store)
        users.upload("visitors", [erased])
        fleet.create(capped("sale"), targeting("return", "visitors"))
        users.bid("return", erased)
        store("SAVE")
        users.win("sale", seen)
        users.erase(erased)
        time.sleep(3)
        require(users.count("sale", seen) == users.count("return", erased) == 0, "set-up: the users still get bids")
        fleet.kill(users.profiles)
        store.kill()
        store.start(env=shifted_clock(0 if CONTROL else -600))
        eventually(lambda: users.ask("sale", new_id()), 10)
        time.sleep(5)
        over, targeted = users.count("sale", seen), users.count("return", erased)
        figure = f"an unfed store gave a capped user {over} bids in 40 requests, and an erased one {targeted}"
        require(over == targeted == 0, figure)
        return figure


run(check)
