# Expected to fail: requests got a bid, and after the heal the campaign is
"""A pause that was acknowledged must last, though a former sole member came back from an old image (K18).

A ledger of one node grows to three. The first node returns with its disk and fleet file from before that, and at first
reaches neither its peers nor the broker. With --control it returns with the present fleet file.
"""

import shutil
import signal
import time

from lib.check import eventually, require, run
from lib.ledger import CONTROL, ledger


def check() -> str:
    with ledger(1) as rig:
        fleet = rig.fleet
        (first,), disk, file = fleet.ledgers, fleet.dir / "copy", fleet.dir / "old.yaml"
        fleet.bids("sale", 1)
        first.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(fleet.data(first), disk)
        shutil.copy(fleet.file, file)
        first.signal(signal.SIGCONT)
        added = []
        for _ in range(2):
            added.append(rig.new_node())
            rig.change("add", added[-1], at=first, must_succeed=True)

        fleet.kill(first)
        rig.leader(added)
        fleet.wipe(first)
        shutil.copytree(disk, fleet.data(first))
        first.config = None if CONTROL else file
        rig.relay.cut([first], [*added, *fleet.brokers])
        rig.launch(first)
        paused = eventually(
            lambda: fleet.admin("PATCH", "/v1/campaigns/sale", {"status": "paused"}, at=first).status == 200, 15, 0.5
        )
        time.sleep(3)
        bids = sum(len(fleet.ask("sale")) for _ in range(20))
        rig.relay.heal()
        time.sleep(5)
        status = fleet.api("GET", "/v1/campaigns/sale", at=added[0]).json()["status"]
        figure = (
            f"the pause was {'acknowledged' if paused else 'refused'}; 3 s later {bids} of 20 requests got a bid, and"
            f" after the heal the campaign is {status}"
        )
        require(not paused or (status == "paused" and bids == 0), figure)
        return figure


run(check)
