"""`ledger add` must give a listed node on an empty disk its vote, with no other restart (L35, O31).

A member's machine is lost. Its name gets a new address in the fleet file, and is removed and added again, which needs
no restart and no `vouch`. In the control the fleet file changes after the removal.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.ledgers)
        lost = fleet.ledgers[2]
        fleet.kill(lost)
        fleet.wipe(lost)
        lost.ports = {port: fleet.free_port() for port in lost.ports}
        fleet.settings["ledgers"] = [fleet.entry(node) for node in fleet.ledgers]
        if not CONTROL:
            fleet.save()
        time.sleep(3)
        fleet.operate("ledger", "remove", lost.name)
        fleet.save()

        fleet.launch(lost)
        runs = eventually(lambda: fleet.client.call("GET", lost.url + "/healthz").status == 200, 60)
        require(runs, "set-up: the new machine's node did not start")
        added = fleet.operate("ledger", "add", lost.name, must_succeed=False)
        seen = f"`ledger add` of a node that runs exited {added.returncode}: {added.stderr or added.stdout}"
        require(added.returncode == 0, seen)
        return seen


run(check)
