"""A win whose notice is sent again after a restore must count once against a cap (R36, U16).

The cap is 2 a day, and the user has one win, made after the backup. After the restore the exchange sends its notice
again, as step 7 of the manual asks. With --control the fleet is only stopped and started before the repeat.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.found(s.redis(), win_window="10s")
        fleet, user = s.fleet, new_id()
        fleet.create(capped("twice", 2))
        s.win("twice", new_id())
        backup = fleet.backup()
        bid = s.win("twice", user)
        time.sleep(2.5)
        require(s.count("twice", user), "set-up: one win filled a cap of 2")
        if CONTROL:
            fleet.stop(s.profiles)
            fleet.stop_all()
            fleet.start(*fleet.nodes)
        else:
            s.restore(backup)
        require(fleet.bill([bid]) == {204: 1}, "set-up: the repeat was not acknowledged")
        s.bid("twice", new_id(), seconds=90)
        time.sleep(2.5)
        logged = sum(row["bid_id"] == bid.id for row in fleet.wins())
        bids, others = s.count("twice", user), s.count("twice", new_id())
        figures = (
            f"with {logged} win in the log and a cap of 2, the user gets {bids} of 40 bids, and a new user {others}"
        )
        require(bids > 0, figures)
        return figures


run(check)
