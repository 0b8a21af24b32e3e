"""A broker that restarts while a new fleet file is on its way must get permits from a sound ledger of one node.

The ledger moves to a new node, and the old one is taken out of the fleet file. The ledger gets that file first, as the
manual says. The broker then restarts with the earlier file, which lists both. In the control it has the new one.
"""

import shutil
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(1, shards=1) as rig:
        fleet = rig.fleet
        (old,), (broker,) = fleet.ledgers, fleet.brokers
        new = rig.new_node()
        rig.change("add", new, at=old, must_succeed=True)
        rig.change("remove", old, at=new, must_succeed=True)
        earlier = shutil.copy(fleet.file, fleet.dir / "earlier.yaml")
        rig.retire(old)
        time.sleep(4)
        fleet.bids("sale", 1)

        fleet.kill(broker)
        broker.config = None if CONTROL else earlier
        fleet.launch(broker)
        require(eventually(lambda: fleet.client.call("GET", broker.url + "/readyz").status, 90), "set-up: no broker")
        time.sleep(3)
        require(fleet.is_ready(new), "set-up: the ledger is not ready")
        require(eventually(lambda: fleet.ask("sale"), 25), "the ledger is ready, but nothing was bid for 25 s")
        return "bidding went on after the broker's restart"


run(check)
