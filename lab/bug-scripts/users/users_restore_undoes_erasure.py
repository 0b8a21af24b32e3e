"""The restore of an older backup must not bring an erased user back (U39, U26).

A listed user is erased after a backup. The profiles node then moves to an empty disk, beside a Redis
that keeps its data, and runs. Later the ledger is restored, and that node's folder is kept, as the manual says.
With --control the node restarts on its own disk.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.found(s.redis())
        fleet, erased, other = s.fleet, new_id(), new_id()
        fleet.create(targeting("before", "visitors"))
        s.upload("visitors", [erased, other])
        s.bid("before", erased)
        backup = fleet.backup()
        s.erase(erased)
        time.sleep(2.5)
        require(s.count("before", erased) == 0, "set-up: the erasure did not hold")

        fleet.stop(s.profiles)
        if not CONTROL:
            fleet.wipe(s.profiles)
        fleet.start(s.profiles)
        time.sleep(8)

        s.restore(backup)
        fleet.create(targeting("after", "visitors"))
        s.until_ready("visitors")
        s.bid("after", other)
        time.sleep(5)
        bids, members = s.count("after", erased), s.audience("visitors")["members"]
        figures = (
            f"after the restore the list has {members} members, and the erased "
            f"user is retargeted in {bids} of 40 requests"
        )
        require(bids == 0 and members == 1, figures)
        return figures


run(check)
