# Options: --new-broker
"""A member whose machine is put back from an old image must not acknowledge wins by itself (B3, L1, L35).

A ledger of one node grows to three. The first node then returns with its disk and its fleet file from before that. For
15 s it reaches the broker but not its peers. The operator then gives it the present file and an empty disk. With
--control it returns with the present fleet file. With --new-broker the broker restarts too, and knows no members.
"""

import shutil
import signal
import sys
import time

from lib.ledger import CONTROL, ledger
from lib.check import require, run


def check() -> str:
    with ledger(1) as rig:
        fleet = rig.fleet
        (first,), disk, file = fleet.ledgers, fleet.dir / "copy", fleet.dir / "old.yaml"
        bids = fleet.bids("sale", 60)
        rig.bill(bids[:20])
        first.signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(fleet.data(first), disk)
        shutil.copy(fleet.file, file)
        first.signal(signal.SIGCONT)
        added = []
        for _ in range(2):
            added.append(rig.new_node())
            rig.change("add", added[-1], at=first, must_succeed=True)
        rig.bill(bids[20:40])

        fleet.kill(first)
        rig.leader(added)
        fleet.wipe(first)
        shutil.copytree(disk, fleet.data(first))
        first.config = None if CONTROL else file
        rig.relay.cut([first, *fleet.brokers], added)
        rig.launch(first)
        if "--new-broker" in sys.argv:
            fleet.kill(*fleet.brokers)
            for broker in fleet.brokers:
                fleet.launch(broker)
        rig.say(rig.bill(bids[40:], 15), "wins acknowledged after its start")
        rig.show(*fleet.ledgers)
        rig.relay.heal()
        time.sleep(5)
        fleet.stop(first)
        first.config = None
        fleet.wipe(first)
        fleet.start(first)
        time.sleep(5)
        missing = rig.missing_wins(added[0])
        figures = f"the ledger lacks {missing} of {len(rig.acknowledged)} acknowledged wins"
        require(missing == 0, figures)
        return figures


run(check)
