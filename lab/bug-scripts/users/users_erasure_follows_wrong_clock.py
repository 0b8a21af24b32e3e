"""An erasure must cover what came before it, and nothing after it, whatever the clock of the node that took it
(U37, U38, U40, R26).

Of five ledger nodes, one is ten minutes behind and one ten minutes ahead. With --control all clocks are right.
A node that refuses the erasure passes.
"""

import time

from lib.check import in_parallel, require, run, run_parts
from lib.clocks import shifted_clock
from lib.users import CONTROL, blocking, capped, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.lay_out(ledgers=5)
        fleet = s.fleet
        right, behind, ahead = fleet.ledgers[0], fleet.ledgers[3], fleet.ledgers[4]
        if not CONTROL:
            behind.env, ahead.env = shifted_clock(-600), shifted_clock(600)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(targeting("again", "visitors"), blocking("shoes", "buyers"), capped("once"), at=right)

        def erases(user: str, node) -> bool:
            return any(
                fleet.admin("DELETE", f"/v1/users/{user}", at=node).status == 200 or time.sleep(1) for _ in range(5)
            )

        def through_slow_node() -> None:
            user = new_id()
            s.upload("visitors", [user, new_id()], at=right)
            s.bid("again", user)
            if erases(user, behind):
                time.sleep(5)
                bids, members = s.count("again", user), s.audience("visitors")["members"]
                require(
                    bids == 0,
                    f"5 s after `erased: true` the list has {members} of 2 members, "
                    f"and {bids} of 40 requests retarget the user",
                )

        def through_fast_node() -> None:
            user = new_id()
            if erases(user, ahead):
                time.sleep(3)
                members = s.upload("buyers", [user, new_id()], at=right)["members"]
                s.win("once", user)
                s.bid("shoes", new_id())
                time.sleep(3)
                lifted, unblocked = s.count("once", user), s.count("shoes", user)
                require(
                    lifted + unblocked == 0,
                    f"a later upload keeps {members} of 2 ids, and the user gets {unblocked} of 40 bids past "
                    f"that block and {lifted} past a cap that a later win filled",
                )

        return run_parts({"a clock behind": through_slow_node, "a clock ahead": through_fast_node})


run(check)
