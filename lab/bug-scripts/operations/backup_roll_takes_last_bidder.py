# Expected to fail: wins found no bidder
"""`roll.py` restarts a region's last bidder although another that it lists is dead, so nobody takes wins.

A region has two bidders. The second dies while the roll is at the ledger node, and stays down. An exchange sends one
win every 0.1 s, tries both bidders, and never retries. With --control the second bidder stays up.
"""

import signal
import subprocess
import sys
import threading
import time

from lib.check import child, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=2)
        first, second = fleet.bidders
        fleet.create(campaign("sale"))
        bids, orders, restarted = fleet.bids("sale", 1500, seconds=90), fleet.dir / "orders", []
        orders.mkdir()

        def supervise() -> None:
            while not time.sleep(0.05):
                for node in [node for node in fleet.nodes if (orders / node.name).exists()]:
                    (orders / node.name).unlink()
                    restarted.append(node.name)
                    if node.role == "ledger" and not CONTROL:
                        fleet.stop(second, number=signal.SIGKILL)
                    fleet.stop(node)
                    fleet.launch(node)

        threading.Thread(target=supervise, daemon=True).start()
        argv = "deploy/roll.py", "--patience", "30", "--restart", f"touch {orders}/{{name}}"
        unheard = 0
        with child(sys.executable, *argv, *(node.url for node in fleet.nodes), stderr=subprocess.STDOUT) as roll:
            while roll.poll() is None and bids:
                notice = bids.pop().notice()
                unheard += not (fleet.notify(notice, first) or fleet.notify(notice, second))
                time.sleep(0.1)
            require(roll.poll() is not None, "set-up: the roll did not end")
        seen = f"the roll restarted {restarted} and exited {roll.returncode}; {unheard} wins found no bidder"
        require(not unheard and (roll.returncode == 0 or not CONTROL), seen)
        return seen


run(check)
