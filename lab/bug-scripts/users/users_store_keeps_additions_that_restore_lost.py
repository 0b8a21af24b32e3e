"""K32: after a restore, every region must give the same answer for a user of a live audience.

One user is added before a backup and one after it. After the restore, a region whose Redis kept its data is compared
with one whose store is rebuilt, which here is the same Redis once it is flushed. Either answer passes if both agree.
With --control both users are added before the backup.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, new_id, shop, targeting
from lib.users_common import add, found, live


def check() -> str:
    with shop() as s:
        store = s.redis()
        found(s, store)
        fleet, early, late = s.fleet, new_id(), new_id()
        live(s, "visitors")
        add(s, "visitors", [early, late] if CONTROL else [early])
        backup = fleet.backup()
        add(s, "visitors", [late])
        fleet.create(targeting("before", "visitors"))
        s.bid("before", late)

        s.restore(backup)
        fleet.create(targeting("again", "visitors"), blocking("prospects", "visitors"))

        def answers() -> tuple[bool, bool]:
            s.until_ready("visitors")
            time.sleep(5)
            s.bid("again", early)
            s.bid("prospects", new_id())
            return s.count("again", late, 20) > 0, s.count("prospects", late, 20) > 0

        kept = answers()
        store("FLUSHALL")
        rebuilt = answers()
        figure = (
            f"the audience has {s.audience('visitors')['members']} members; (targeted, passes the block) for the later"
            f" user is {kept} on the store that kept its data, and {rebuilt} on the rebuilt one"
        )
        require(kept == rebuilt, figure)
        return figure


run(check)
