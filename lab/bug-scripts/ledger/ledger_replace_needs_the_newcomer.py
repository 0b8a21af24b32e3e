"""Two healthy members of three must keep a leader, though the node that replaces the dead third dies too (L4, L35).

They are a majority of both the old members and the new. The newcomer is killed as soon as the leader lists it, with
50 ms between the nodes. With --control it is killed just after the command.
"""

import threading
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        bids = fleet.bids("sale", 30)
        rig.bill(bids[:20])
        new = rig.new_node()
        leader = rig.leader(members)
        old, other = (node for node in members if node is not leader)
        fleet.kill(old)
        rig.relay.delay = 0.05
        command = threading.Thread(target=lambda: rig.change("replace", old, new, at=leader), daemon=True)
        command.start()
        is_listed = lambda: new.name in rig.view(leader).get("members", [])
        require(eventually(is_listed, 60, 0.005), "set-up: the newcomer was never listed")
        if CONTROL:
            command.join()
        fleet.kill(new)
        time.sleep(5)
        acknowledged = rig.bill(bids[20:], 25)
        is_bidding = bool(eventually(lambda: fleet.ask("sale"), 10))
        rig.show(leader, other)
        figures = f"two healthy members of three acknowledged {acknowledged} of 10 wins in 25 s; bidding: {is_bidding}"
        require(acknowledged and is_bidding, figures)
        return figures


run(check)
