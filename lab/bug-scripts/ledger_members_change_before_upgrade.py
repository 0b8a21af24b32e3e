#!/usr/bin/env python3
"""Until `ledger upgrade`, members change only to take out one that does not answer, which the
upgrade would wait for."""

from lib.check import eventually, require, run
from ops_fleet import THIS_RELEASE, fleet_folder, old_release


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(release=old_release(fleet.dir, "996f03a2"), shards=1)
        fleet.stop_all()
        first, second, lost, *_ = fleet.ledgers
        for node in fleet.nodes:
            node.release = THIS_RELEASE
        fleet.start(*fleet.ledgers)

        def status(call: str) -> int:
            return fleet.admin("POST", f"/v1/ledger/{call}", at=first).status

        for slip in f"remove?node={second.name}", "add?node=spare", f"replace?old={first.name}&new=spare":
            answer = status(slip)
            require(answer == 409, f"{slip} got {answer} before the upgrade")
        fleet.stop(lost)
        require(eventually(lambda: status(f"remove?node={lost.name}") == 200, 30), "a lost member can't be removed")
        require(eventually(lambda: status("upgrade") == 200, 30), "the upgrade failed")
        require(eventually(lambda: status(f"remove?node={second.name}") == 200, 30), "members still can't change")
        return "only the lost member could be taken out before the upgrade"


run(check)
