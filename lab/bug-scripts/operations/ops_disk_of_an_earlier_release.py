"""A disk from before a restore stops, though an earlier release founded and restored the ledger (L1, L14).

The restored nodes are then stopped, and started on this release.
With --control the disk is emptied, and its node must join them.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(release=old_release(fleet.dir, "b6e10370"))
        *restored, away = fleet.ledgers
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        time.sleep(3)
        fleet.stop_all()
        for node in restored:
            fleet.wipe(node)
        in_parallel(lambda node: fleet.prepare(node, "restore", backup), restored)
        fleet.start(*restored)
        fleet.stop(*restored)
        for node in restored:
            node.release = THIS_RELEASE
        fleet.start(*restored)

        if CONTROL:
            fleet.wipe(away)
        away.release = THIS_RELEASE
        fleet.launch(away)
        eventually(lambda: not away.is_running() or fleet.is_ready(away), 40)
        require(all(map(fleet.is_ready, restored)), "a restored node is not ready")
        if CONTROL:
            require(fleet.is_ready(away), "the emptied node did not join")
            return "the emptied node joined"
        require(away.process.poll() == 70, "the node with the lost ledger's disk did not stop")
        return "the node stopped"


run(check)
