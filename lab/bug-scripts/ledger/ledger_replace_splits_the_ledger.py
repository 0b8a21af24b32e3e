"""A network cut that comes twice during `ledger replace` must not give two leaders, or lose a win (B3, L1, L36).

One member is frozen. The link between the leader's side and OLD breaks while NEW catches up, comes back for one
election, and breaks again. The frozen member then wakes on OLD's side. With --control the same faults come with no
`ledger replace`. NODES=5 runs it on five members.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run

NODES = int(os.environ.get("NODES", 3))


def check() -> str:
    with ledger(NODES) as rig:
        fleet, relay = rig.fleet, rig.relay
        members = fleet.ledgers
        bids = fleet.bids("sale", 120)
        rig.bill(bids[:40])
        new = rig.new_node()
        relay.delay = 0.07
        time.sleep(3)
        leader = rig.leader(members)
        followers = [node for node in members if node is not leader]
        near, far = [leader, *followers[: NODES // 2 - 1], new], followers[NODES // 2 - 1 :]
        sleeper, old = far[-2:]

        relay.cut([sleeper], fleet.nodes)
        sleeper.signal(signal.SIGSTOP)
        if not CONTROL:
            command = ThreadPoolExecutor(1).submit(rig.change, "replace", old, new, at=leader)
            eventually(lambda: command.done() or rig.files(new, "current/log_*"), 40, 0.002)
        relay.cut(near + fleet.brokers, far)
        term = rig.view(leader)["term"]
        rig.say("first cut")
        eventually(lambda: rig.view(leader).get("leader") != leader.name, 20)
        rig.show(*near, old)

        relay.heal(keep=([sleeper], fleet.nodes))
        leads = lambda node: (view := rig.view(node)).get("leader") == node.name and view["term"] > term
        eventually(lambda: any(map(leads, near)), 15, 0.002)
        relay.cut(near + fleet.brokers, far)
        rig.say("second cut")
        time.sleep(0.5)
        relay.heal(keep=(near + fleet.brokers, far))
        sleeper.signal(signal.SIGCONT)
        rig.say(rig.bill(bids[40:80], 10), "wins acknowledged on the first leader's side")
        eventually(lambda: rig.agreed_leader(far), 10)
        leaders = [node.name for side in (near, far) if (node := rig.agreed_leader(side))]
        rig.show(*near, *far)

        relay.heal()
        time.sleep(8)
        rig.say(rig.bill(bids[80:], 20), "wins acknowledged after the cut")
        rig.show(*near, *far)
        missing = {node.name: rig.missing_wins(node) for node in fleet.ledgers if fleet.is_ready(node)}
        figures = f"ready leaders during the cut: {leaders}; of {len(rig.acknowledged)} acknowledged wins, "
        figures += f"the win logs of the nodes that are ready afterwards lack {missing}"
        require(len(leaders) < 2 and 0 in missing.values() and not any(missing.values()), figures)
        return figures


run(check)
