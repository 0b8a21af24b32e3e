"""After a `ledger remove` that met an election, the members must still be able to change (L35, L36, L37).

The leader of four is cut off for a few seconds just as a removal reaches its followers. The removed node is then
emptied and added again, and another node is removed. With --control the leader is cut off after the removal.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(4) as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        rig.relay.delay = 0.07
        time.sleep(2)
        leader = rig.leader(members)
        *rest, leaving = (node for node in members if node is not leader)
        has_arrived = lambda: len(rig.view(rest[0]).get("members", members)) < len(members)
        command = ThreadPoolExecutor(1).submit(rig.change, "remove", leaving, at=rest[0])
        eventually(lambda: command.done() or (not CONTROL and has_arrived()), 40, 0.002)
        rig.relay.cut([leader], fleet.nodes)
        eventually(lambda: rig.agreed_leader(rest), 6)
        rig.show(*members)
        rig.relay.heal()
        command.result()
        if not eventually(lambda: rig.agreed_leader([leader, *rest]), 10) and not leaving.is_running():
            rig.launch(leaving)
        now = rig.leader([leader, *rest])
        rig.change("remove", leaving, at=now, must_succeed=True)

        fleet.stop(leaving)
        fleet.wipe(leaving)
        rig.launch(leaving)
        other = next(node for node in (leader, *rest) if node is not now)
        changes = ("add", leaving), ("add", leaving), ("remove", other)
        results = [rig.change(*words, at=now) for words in changes]
        rig.show(*members)
        statuses = [result.returncode for result in results]
        require(statuses[1:] == [0, 0], f"add, add and remove exit {statuses}: {results[-1].stderr[-200:]}")
        return f"add, add and remove exit {statuses}"


run(check)
