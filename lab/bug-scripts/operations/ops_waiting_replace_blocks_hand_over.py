"""A ledger node hands over its shards on SIGTERM, and `ledger replace` can be repeated (O8, O16).

The manual's steps are followed, but the new node is not up when `ledger replace` runs. The operator interrupts the
silent command, repeats it, and later stops the leader. With --control the new node is up.
"""

import subprocess
import time
from contextlib import suppress

from lib.check import Failure, child, eventually, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out()
        *kept, old = fleet.ledgers
        for node in fleet.ledgers:
            fleet.prepare(node, "init")
        fleet.start(*fleet.ledgers)
        new = fleet.add("ledger", "east-ledger-6")
        fleet.settings["ledgers"][-1] = fleet.entry(new)
        fleet.save()
        fleet.stop(old)
        for node in kept:
            fleet.stop(node)
            fleet.start(node)
        if CONTROL:
            fleet.launch(new)

        replace = ["ledger", "replace", old.name, new.name]
        options = ["--url", kept[0].url, "--token-file", fleet.dir / "secrets/token"]
        with child("bin/tamberlane", *replace, *options, stdout=subprocess.DEVNULL) as first:
            eventually(lambda: first.poll() is not None, 20)
        time.sleep(2)
        faults = []
        with suppress(Failure):  # A repeat may wait as the first did.
            repeat = fleet.operate(*replace, at=kept[0], must_succeed=False, seconds=20)
            if "already in progress" in repeat.stderr:
                faults.append("the repeat was refused with Ratis's 'Reconfiguration is already in progress'")

        name = fleet.members(at=kept[0])["shards"][0]["leader"]
        leader = next(node for node in fleet.ledgers if node.name == name)
        fleet.stop(leader)
        if "Handed shard 0 over" not in fleet.log(leader).rpartition("Draining")[2]:
            faults.append("the leader stopped without handing over its shard")
        require(not faults, "after an interrupted replace, " + ", and ".join(faults))
        return "the repeat was not refused, and the leader handed over its shard"


run(check)
