"""A node that was once replaced must be able to join again on an empty disk (L35, L36).

A member is replaced by a stand-in, as for a repair of its machine. It is then started empty. The log grows by 3 MB
before it takes its place back, over a link of 0.5 MB a second. With --control it comes back under a new name.
"""

import secrets
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign


def check() -> str:
    with ledger(3) as rig:
        fleet = rig.fleet
        first, second, old = fleet.ledgers
        stand_in = rig.new_node()
        fleet.stop(old)
        fleet.wipe(old)
        rig.change("replace", old, stand_in, at=first, must_succeed=True)
        if CONTROL:
            rig.retire(old)
            old = rig.new_node(launch=False)
        rig.launch(old)
        time.sleep(5)
        large = lambda name: campaign(name, creatives=[banner(markup=f"<p>{secrets.token_urlsafe(15_000)}</p>")])
        for batch in range(15):
            fleet.create(*(large(f"c{batch}-{number}") for number in range(10)), at=first)
        rig.relay.rates[first.name, "raft_port"] = rig.relay.rates[second.name, "raft_port"] = 500_000
        fleet.stop(stand_in)
        result = rig.change("replace", stand_in, old, at=first)
        eventually(lambda: not old.is_running() or fleet.is_ready(old), 20)
        rig.show(first, old)
        figures = (
            f"`ledger replace` exited {result.returncode}, and the joining node's exit status is {old.process.poll()}"
        )
        require(old.is_running(), f"{figures}: {rig.last_error(old)}")
        return figures


run(check)
