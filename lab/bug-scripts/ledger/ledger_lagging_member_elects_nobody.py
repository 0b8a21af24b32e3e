"""Two of three members must elect a leader, although one of them missed a change of members (L1, L5, L8, R39).

A member is cut off while another is replaced. The leader then crashes, and the cut ends. With --control the cut ends
5 s before the crash.
"""

import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        bids = fleet.bids("sale", 20)
        new = rig.new_node()
        time.sleep(3)
        leader = rig.leader(members)
        lagging, old = (node for node in members if node is not leader)
        rig.relay.cut([lagging], fleet.nodes)
        is_replaced = rig.change("replace", old, new, at=leader).returncode == 0
        rest = [lagging, new] if is_replaced else [lagging, old, new]
        time.sleep(2)
        if CONTROL:
            rig.relay.heal()
            time.sleep(5)
        fleet.kill(leader)
        rig.relay.heal()
        began = time.monotonic()
        leads = lambda node: (view := rig.view(node)).get("leader") == node.name and view["state"] == "ready"
        elected = eventually(lambda: any(map(leads, rest)), 30)
        took = time.monotonic() - began
        rig.show(*rest)
        saved = rig.bill(bids, 20 if elected else 3)
        require(elected and saved, f"two of three members had no leader for {took:.0f} s; {saved} of 20 wins got 204")
        return f"a leader after {took:.1f} s, and {saved} of 20 wins got 204"


run(check)
