"""A node that is being removed must run until it has left every shard (L36, L37, L5).

Four members have 8 shards and are 100 ms apart. One is down, and a healthy one is removed, which leaves two of three.
With --control the one that is down is removed instead.
"""

import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(4, shards=8) as rig:
        fleet = rig.fleet
        first, second, leaving, down = fleet.ledgers
        rig.relay.delay = 0.05
        fleet.stop(down)
        require(eventually(lambda: all(map(fleet.is_ready, (first, second, leaving))), 40), "set-up: not ready")
        time.sleep(3)
        target = down if CONTROL else leaving
        results = [rig.change("remove", target, at=first).returncode]
        time.sleep(5)
        if results[0]:
            results.append(rig.change("remove", target, at=first).returncode)
        eventually(lambda: fleet.is_ready(first), 15)
        rig.show(first, leaving)
        stopped = [view["shard"] for view in rig.views(first) if view["state"] != "ready"]
        figures = f"`ledger remove` exited {results}, {leaving.name} has the exit status {leaving.process.poll()}, "
        figures += f"and the shards with no leader are {stopped}"
        require(fleet.is_ready(first) and (leaving.is_running() or results == [0]), figures)
        return figures


run(check)
