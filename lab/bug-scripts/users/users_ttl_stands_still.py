"""A list's ttl must run while the ledger is down, and through a restore (U30, U41).

A list has a ttl of 45 s. It expires, and then a backup from its first seconds is restored. With --control the backup is
taken after it expired.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, new_id, shop, targeting

TTL_S = 45


def check() -> str:
    with shop() as s:
        s.found()
        fleet, user = s.fleet, new_id()
        s.upload("visitors", [user], f"?ttl={TTL_S}s")
        uploaded, backup = time.monotonic(), fleet.backup()
        require(eventually(lambda: s.audience("visitors")["members"] == 0, TTL_S + 15), "set-up: it did not expire")
        s.restore(fleet.backup("later.zip") if CONTROL else backup)
        fleet.create(targeting("again", "visitors"))
        time.sleep(5)
        bids, shown = s.count("again", user), s.audience("visitors")
        figures = (
            f"{time.monotonic() - uploaded:.0f} s after an upload with a ttl of "
            f"{TTL_S} s, the list has {shown['members']} "
            f"member and {shown.get('expires_in_seconds')} s to go, and {bids} of 40 requests retarget the user"
        )
        require(bids == 0 and shown["members"] == 0, figures)
        return figures


run(check)
