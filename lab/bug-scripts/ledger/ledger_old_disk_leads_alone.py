"""A member that returns with an old disk must catch up, and not lead by itself (B3, L1, L10, L11, L14).

A ledger of one node grows to three. The first node then returns with a copy of its disk from before that, and for
10 s reaches the broker but not its peers. With --control the copy is from just after the ledger grew.
CUT=0 leaves the network whole.
"""

import os
import shutil
import signal
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run

CUT = os.environ.get("CUT") != "0"


def check() -> str:
    with ledger(1) as rig:
        fleet, relay = rig.fleet, rig.relay
        (first,), copy = fleet.ledgers, fleet.dir / "copy"

        def copy_disk() -> None:
            first.signal(signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(fleet.data(first), copy)
            first.signal(signal.SIGCONT)

        bids = fleet.bids("sale", 160)
        rig.bill(bids[:40])
        if not CONTROL:
            copy_disk()
        added = []
        for _ in range(2):
            added.append(rig.new_node())
            rig.change("add", added[-1], at=first, must_succeed=True)
        rig.leader(fleet.ledgers)
        if CONTROL:
            copy_disk()
        rig.bill(bids[40:80])

        fleet.kill(first)
        rig.leader(added)
        fleet.wipe(first)
        shutil.copytree(copy, fleet.data(first))
        if CUT:
            relay.cut([first, *fleet.brokers], added)
        rig.launch(first)
        rig.say(rig.bill(bids[80:120], 10), "wins acknowledged after its start")
        rig.show(*fleet.ledgers)
        relay.heal()
        time.sleep(5)
        rig.say(rig.bill(bids[120:], 20), "wins acknowledged with the network whole")
        eventually(lambda: rig.agreed_leader([node for node in fleet.ledgers if node.is_running()]), 20)
        rig.show(*fleet.ledgers)
        ready = [node for node in fleet.ledgers if fleet.is_ready(node)]
        leaders = sorted({rig.view(node).get("leader") for node in ready} - {None})
        missing = {node.name: rig.missing_wins(node) for node in ready}
        figures = f"leaders: {leaders}; of {len(rig.acknowledged)} acknowledged wins, the ready nodes lack {missing}"
        require(len(leaders) == 1 and 0 in missing.values() and not any(missing.values()), figures)
        return figures


run(check)
