"""A node that joined by `ledger replace` and later lost its disk must refill, and not exit (L1, L14).

Five ledger nodes have 8 shards. The replacement is killed, wiped and started repeatedly, each time while one other
node is frozen for 8 s. With --control no node is frozen. It is a race, so it may pass by chance.
"""

import os
import signal
import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

ROUNDS = int(os.environ.get("ROUNDS", 20))


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(shards=8)
        fleet.create(campaign("sale"), *(campaign(f"c{number}") for number in range(3000)))
        *kept, old = fleet.ledgers
        new = fleet.add("ledger", "east-ledger-6")
        fleet.settings["ledgers"][-1] = fleet.entry(new)
        fleet.save()
        fleet.stop(old)
        for node in kept:
            fleet.stop(node)
            fleet.start(node)
        fleet.launch(new)
        fleet.operate("ledger", "replace", old.name, new.name, at=kept[0])
        for number in range(ROUNDS):
            other = kept[(number + 3) % len(kept)]
            fleet.kill(new)
            time.sleep(1.5)
            fleet.wipe(new)
            if not CONTROL:
                other.signal(signal.SIGSTOP)
            fleet.launch(new)
            time.sleep(8)
            other.signal(signal.SIGCONT)
            eventually(lambda: not new.is_running() or fleet.is_ready(new), 60)
            require(new.is_running(), f"in round {number + 1} the refilling node exited {new.process.poll()}")
            require(fleet.is_ready(new), "set-up: the node was not ready in 60 s")
        return f"the node refilled {ROUNDS} times"


run(check)
