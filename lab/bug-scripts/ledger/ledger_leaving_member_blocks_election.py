"""Three healthy members of four must elect a leader, also during a removal (L4, L35, L36).

The member that is removed is near the leader, and the others are 150 ms away. The leader's machine is lost when only
the near one has the removal's first entry. After 25 s it returns with an empty disk. With --control the machine is lost
just after the removal. MEMBERS=3 shrinks a ledger of three.
"""

import os
import threading
import time

from lib.ledger import CONTROL, Relay, ledger
from lib.check import eventually, require, run

MEMBERS = int(os.environ.get("MEMBERS", 4))


class Route:
    """The relay as one pair of nodes sees it."""

    def __init__(self, relay, pair) -> None:
        self.relay, self.pair = relay, pair

    def __getattr__(self, name):
        return 0 if name == "delay" and self.pair == self.relay.near else getattr(self.relay, name)


def carry(relay, source, target, *rest, plain=Relay._carry):
    return plain(Route(relay, {source.name, target.name}), source, target, *rest)


def check() -> str:
    Relay._carry, Relay.near = carry, set()
    with ledger(MEMBERS) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        bids = fleet.bids("sale", 40)
        rig.bill(bids[:20])
        leader = rig.leader(members)
        leaving, *far = (node for node in members if node is not leader)
        rig.relay.near, rig.relay.delay = {leader.name, leaving.name}, 0.15
        command = threading.Thread(target=lambda: rig.change("remove", leaving, at=leader), daemon=True)
        command.start()
        has_entry = lambda: len(rig.view(leaving).get("members", members)) < MEMBERS
        require(eventually(has_entry, 40, 0.002), "set-up: the removal did not begin")
        if CONTROL:
            command.join()
        rig.relay.cut([leader], far)  # drops what is still on its way
        fleet.kill(leader)
        time.sleep(1)
        rig.relay.heal()
        while_down = rig.bill(bids[20:30], 25)
        rig.show(leaving, *far)
        fleet.wipe(leader)
        rig.launch(leader)
        once_back = rig.bill(bids[30:], 30)
        rig.show(*members)
        figures = (
            f"with {MEMBERS - 1} of {MEMBERS} members healthy, {while_down} of 10 wins were acknowledged in 25 s, "
            f"and {once_back} of 10 in 30 s once the leader was back on an empty disk"
        )
        require((while_down or MEMBERS < 4) and once_back, figures)
        return figures


run(check)
