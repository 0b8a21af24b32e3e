"""After a restore, a bidder on an empty disk must start with the keys that the whole fleet has.

Signing keys are rotated twice by the runbook after the backup: from id 1 to 2, and then to a new key under the free
id 1. The control gives that key the id 3.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.operations import restore
from lib.fleet import CONTROL, Fleet, fleet_folder


def set_keys(fleet: Fleet, sign_with: int, keys: dict[int, str], *options: str) -> None:
    listed = [{"id": number, "file": f"secrets/{name}"} for number, name in keys.items()]
    fleet.settings["signing"] = {"sign_with": sign_with, "keys": listed}
    fleet.save()
    fleet.cli("config", "keygen", fleet.file, *options)
    time.sleep(3)
    taken = lambda: not any(fleet.metric(node, "tamberlane_config_refused") for node in fleet.nodes)
    require(eventually(taken, 10), f"a node refuses the keys {keys}")


def starts_on_empty_disk(fleet: Fleet) -> bool:
    bidder = fleet.bidders[0]
    fleet.stop(bidder)
    fleet.wipe(bidder)
    fleet.launch(bidder)
    eventually(lambda: not bidder.is_running() or fleet.is_ready(bidder), 60)
    return not eventually(lambda: not bidder.is_running(), 3) and fleet.is_ready(bidder)


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s")
        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 1)
        backup = fleet.backup()
        third = 3 if CONTROL else 1
        set_keys(fleet, 1, {1: "signing-1", 2: "signing-2"})
        set_keys(fleet, 2, {2: "signing-2"}, "--revoke=1")
        set_keys(fleet, 2, {2: "signing-2", third: "signing-3"})
        set_keys(fleet, third, {third: "signing-3"}, "--revoke=2")
        require(starts_on_empty_disk(fleet), "a new bidder does not start even before the restore")

        restore(fleet, backup)
        fleet.cli("config", "check", fleet.file)
        bidder = fleet.bidders[0]
        if not starts_on_empty_disk(fleet):
            eventually(lambda: not bidder.is_running(), 30)
            why = [line for line in fleet.log(bidder).splitlines() if "key" in line][-1:]
            require(False, f"after the restore a bidder on an empty disk exits {bidder.process.poll()}: {why}")
        return "after the restore a bidder starts on an empty disk"


run(check)
