"""U38, U39: an erasure ends the counts of all earlier bids, and no rebuild brings an erased record back.

The bidder's clock is one second ahead. A user is erased just after a win's 204, and the profiles node is then
restarted. With --control the bidder's clock is right. Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.clocks import shifted_clock
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as users:
        users.lay_out()
        fleet, erased = users.fleet, [new_id() for _ in range(5)]
        fleet.bidders[0].env = {} if CONTROL else shifted_clock(1)
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(capped("sale"))
        for user in erased:
            users.win("sale", user)
            time.sleep(0.3)
            users.erase(user)

        def still_capped() -> int:
            users.bid("sale", new_id())
            return sum(users.count("sale", user) == 0 for user in erased)

        time.sleep(3)
        before = still_capped()
        fleet.stop(users.profiles)
        fleet.start(users.profiles)
        after = still_capped()
        figure = f"of {len(erased)} erased users, {before} were capped by their old win, and {after} after a rebuild"
        require(before == after == 0, figure)
        return figure


run(check)
