"""U26, R36: a store stays its fleet's while the profiles node is down, and no other fleet's bidder believes it.

A second fleet has the first one's store and user key. The first one's node stops for 13 s, and starts on an empty disk.
With --control the second fleet has a store of its own.
"""

import shutil
import time

from lib.check import eventually, require, run, run_parts
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as first, shop() as second:
        first.found(store := first.redis())
        second.fleet.free_port = first.fleet.free_port
        second.lay_out(second.redis() if CONTROL else store)
        shutil.copyfile(*(each.fleet.dir / "secrets/user-key" for each in (first, second)))
        second.fleet.cli("config", "keygen", "--revoke=user-key", second.fleet.file)
        second.fleet.prepare(second.fleet.ledgers[0], "init")
        second.fleet.launch(second.profiles)
        second.fleet.start(*(node for node in second.fleet.nodes if node is not second.profiles))
        for each in first, second:
            each.fleet.create(capped("once"))
        first.bid("once", new_id())

        def seals() -> None:
            user = new_id()
            if bids := eventually(lambda: second.ask("once", user), 8):
                second.fleet.bill(bids)
                time.sleep(2.5)
                require(second.count("once", user) == 0, "the second fleet bids past its cap")

        def takeover() -> None:
            first.fleet.stop(first.profiles)
            first.fleet.wipe(first.profiles)
            time.sleep(13)
            first.fleet.launch(first.profiles)
            require(eventually(lambda: first.fleet.is_ready(first.profiles), 40), "the first fleet has lost its store")
            first.bid("once", new_id())

        return run_parts({"seals": seals, "takeover": takeover})


run(check)
