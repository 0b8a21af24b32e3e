"""U39: after a restore, a profiles node on a new folder must not vouch for the erasures that only its old folder has.

A listed user is erased after the backup. The node starts on an empty folder, and later on its old one.
With --control it keeps its folder.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.found()
        fleet, erased, other = s.fleet, new_id(), new_id()
        s.upload("visitors", [erased, other])
        backup = fleet.backup()
        s.erase(erased)
        fleet.stop(s.profiles)
        folder, aside = fleet.data(s.profiles), fleet.dir / "old-folder"
        if not CONTROL:
            folder.rename(aside)

        s.restore(backup)
        fleet.create(targeting("after", "visitors"))
        time.sleep(5)
        bids = s.count("after", erased)
        require(bids == 0, f"the erased user is retargeted in {bids} of 40 requests")

        if not CONTROL:
            require("--accept-loss" in s.audience("visitors").get("warning", ""), "nothing says what is awaited")
            fleet.stop(s.profiles)
            fleet.wipe(s.profiles)
            aside.rename(folder)
            fleet.start(s.profiles)
        s.bid("after", other)
        require(s.count("after", erased) == 0, "the old folder's erasure was not handed in")
        return "targeting waited for the old folder, and the user stayed erased"


run(check)
