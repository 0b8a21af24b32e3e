"""A broker that reaches a healthy majority must bid, whatever old list of members a lagging one names (L4, L5).

One of three members has lost its links to the other ledger nodes, but not to the broker. The other two are replaced,
and stopped as the docs say. With --control the broker can't reach the lagging member either.
"""

import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        added = [rig.new_node(launch=False), rig.new_node(launch=False)]
        rig.launch(*added)
        fleet.bids("sale", 5)
        time.sleep(5)
        leader = rig.leader(members)
        other, lagging = (node for node in members if node is not leader)
        rig.relay.cut([lagging], fleet.nodes if CONTROL else fleet.ledgers)
        gone = []
        for old, new, at in (other, added[0], leader), (leader, added[1], added[0]):
            if eventually(lambda: rig.change("replace", old, new, at=at).returncode == 0, 20, 1):
                gone.append(old)
        time.sleep(10)
        rig.retire(*gone)
        time.sleep(5)
        answers = [bool(fleet.ask("sale")) for _ in range(100) if not time.sleep(0.1)]
        rig.show(lagging, *added)
        ready = [node.name for node in rig.listed if fleet.is_ready(node)]
        figures = f"{ready} are ready, and {sum(answers)} of 100 requests in 10 s got a bid"
        require(sum(answers) >= 80, figures)
        return figures


run(check)
