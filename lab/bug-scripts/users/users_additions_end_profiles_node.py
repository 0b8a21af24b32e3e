"""K46: no valid addition may end a profiles node that is its own store.

One advertiser's token adds up to 2 million ids, and the node has a heap of 96 MB. It passes if the additions are
refused, or held, and another advertiser's capped campaign then bids. With --control only 200,000 are added.
"""

import time

from lib import client
from lib.check import eventually, require, run
from lib.users import CONTROL, capped, filler, new_id, shop
from lib.users_common import found, live, try_add

client.TIMEOUT_S = 60


def check() -> str:
    with shop() as s:
        token = found(s, limited=["zenith"], heap="96m")["zenith"]
        fleet, added = s.fleet, 0
        live(s, "customers", advertiser="zenith")
        fleet.create(capped("once"))
        s.bid("once", new_id())
        for number in range(2 if CONTROL else 20):
            if (
                not s.profiles.is_running()
                or try_add(s, "customers", filler(100_000, f"f{number}-"), token).status != 200
            ):
                break
            added += 100_000
        time.sleep(5)
        if not s.profiles.is_running():
            status = s.profiles.process.poll()
            fleet.launch(s.profiles)
            again = eventually(lambda: not s.profiles.is_running(), 40)
            require(
                False,
                f"the profiles node exited {status} after {added:,} additions"
                + (", and again at its next start" if again else ""),
            )
        bids = eventually(lambda: s.ask("once", new_id()), 20)
        figure = (
            f"after {added:,} additions the profiles node runs, and the other advertiser's capped campaign"
            f" {'bids' if bids else 'does not bid'}"
        )
        require(bids, figure)
        return figure


run(check)
