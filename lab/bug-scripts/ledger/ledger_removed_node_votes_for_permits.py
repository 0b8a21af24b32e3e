"""A confirmed pause must stop bids within 2 s, although a replaced node still runs (B5, R5, R8).

One member has lost its links to the other ledger nodes, and misses the replacement of a second. The replaced node
exits, and its supervisor starts it again. The broker then loses the two current members, and a campaign is paused
there. With --control the replaced node stays down.
"""

import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        new = rig.new_node()
        time.sleep(3)
        leader = rig.leader(members)
        lagging, old = (node for node in members if node is not leader)
        rig.relay.cut([lagging], fleet.ledgers)
        rig.change("replace", old, new, at=leader)
        eventually(lambda: not old.is_running(), 5)
        fleet.stop(old)
        if not CONTROL:
            rig.launch(old)
        for _ in range(100):
            fleet.ask("sale")
            time.sleep(0.1)
        bid_before = bool(eventually(lambda: fleet.ask("sale"), 10))

        rig.relay.cut(fleet.brokers, [leader, new])
        pause = fleet.admin("PATCH", "/v1/campaigns/sale", {"status": "paused"}, at=leader)
        confirmed = time.monotonic()
        require(pause.status == 200, f"set-up: {pause}")
        times = []
        while (asked := time.monotonic() - confirmed) < 9:
            times += [asked] * len(fleet.ask("sale"))
            time.sleep(0.05)
        late = [each for each in times if each > 2]
        figures = (
            f"it bid before: {bid_before}; {len(late)} bids were asked for over 2 s after the pause was confirmed, "
        )
        figures += f"and the last bid {max(times, default=0):.1f} s after"
        require(not late, figures)
        return figures


run(check)
