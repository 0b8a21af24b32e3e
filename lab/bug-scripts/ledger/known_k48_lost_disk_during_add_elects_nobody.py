# Expected to fail: once the newcomer was stopped and unlisted
"""A ledger must get a leader again after one lost disk, also while a node joins (L35, K48).

A ledger of two grows to three. The newcomer fetches the win log slowly, which stands for a large one. The leader's
machine is lost when the newcomer has its last entry and the other member has not. It returns with an empty disk, and
all links are fast. With --control the newcomer is listed and runs, but `ledger add` has not been called.
"""

import threading
import time

from lib.check import eventually, in_parallel, require, run
from lib.ledger import CONTROL, ledger


def check() -> str:
    with ledger(2, java="-Dtamberlane.snapshot-every-bytes=100000") as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        for bids in in_parallel(lambda _: fleet.bids("sale", 1000, seconds=90), range(6)):
            rig.bill(bids)
        later = fleet.bids("sale", 10)
        newcomer = rig.new_node()
        time.sleep(4)
        leader = rig.leader(members)
        (other,) = (node for node in members if node is not leader)
        rig.relay.rates[newcomer.name, "link_port"] = 3000
        if not CONTROL:
            threading.Thread(target=lambda: rig.change("add", newcomer, at=leader), daemon=True).start()
            require(eventually(lambda: "Fetching" in fleet.log(newcomer), 40), "set-up: the newcomer fetches nothing")
        time.sleep(3)
        rig.show(*fleet.ledgers)
        rig.relay.cut([leader], [other])
        time.sleep(0.3)
        fleet.kill(leader)
        fleet.wipe(leader)
        rig.relay.rates.clear()
        time.sleep(1)
        rig.relay.heal()
        rig.launch(leader)
        saved = rig.bill(later, 60)
        rig.show(*fleet.ledgers)
        figure = f"with all three nodes running and in reach, {saved} of 10 wins were acknowledged in 60 s"
        if not saved:
            rig.retire(newcomer)
            figure += f"; once the newcomer was stopped and unlisted, {rig.bill(later, 40)}"
        require(saved == 10, figure)
        return figure


run(check)
