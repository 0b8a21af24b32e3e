"""A ledger node that gets SIGTERM while it waits for a refill hangs for 25 s, and exits 70.

One of three nodes loses its disk, and fetches 8 MB of wins over a slow link while a few new wins come.
With --control the signal comes once the refill is done.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.ledger import CONTROL, ledger
from lib.ops_common import win_log_bytes, win_until


def check() -> str:
    with ledger(3) as made:
        fleet = made.fleet
        emptied, other, _ = fleet.ledgers
        win_until(fleet, "sale", lambda: win_log_bytes(fleet, other, 0) > 8e6)
        # The quickest way to Raft logs that no longer have the old wins, as in any ledger that is not new.
        backup = fleet.backup()
        fleet.kill(*fleet.nodes)
        fleet.restore(backup)
        fleet.operate("bidding", "start")
        fleet.create(campaign("new"))

        fleet.kill(emptied)
        fleet.wipe(emptied)
        fleet.bill(fleet.bids("new", 5))
        made.relay.rates[emptied.name, "link_port"] = 300_000
        fleet.launch(emptied)
        lacking = lambda: fleet.metric(emptied, "tamberlane_ledger_lacking_bytes")
        require(eventually(lacking, 60, 0.5), "set-up: no refill was seen")
        fleet.bill(fleet.bids("new", 5))
        time.sleep(1)
        if CONTROL:
            made.relay.rates.clear()
            require(eventually(lambda: fleet.is_ready(emptied) and not lacking(), 60), "set-up: the refill did not end")

        began, left = time.monotonic(), lacking()
        (status,) = fleet.stop(emptied)
        took = time.monotonic() - began
        print(fleet.log(emptied)[-6000:], flush=True)
        seen = f"with {left / 1e6:.0f} MB to fetch, the node exited {status}, {took:.1f} s after SIGTERM"
        require(status == 0 and took < 25, seen)
        return seen


run(check)
