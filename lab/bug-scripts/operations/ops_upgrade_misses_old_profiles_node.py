"""`ledger upgrade` must refuse while a profiles node runs the last release, or erasures must still work after it (U37).

With --control the profiles node is of this release. OLD_RELEASE may name a built checkout of 76440c80.
"""

from lib.check import require, run
from lib.fleet import THIS_RELEASE, old_release
from lib.users import CONTROL, new_id, shop


def check() -> str:
    with shop() as s:
        fleet = s.fleet
        s.lay_out(release=old_release(fleet.dir, "76440c80"))
        (ledger,) = fleet.ledgers
        fleet.prepare(ledger, "init")
        fleet.start(ledger, s.profiles)
        for node in [ledger, s.profiles] if CONTROL else [ledger]:
            fleet.stop(node)
            node.release = THIS_RELEASE
            fleet.start(node)
        s.upload("buyers", [new_id()])  # ready only once the profiles node has reported
        s.erase(new_id())

        upgrade = fleet.operate("ledger", "upgrade", release=THIS_RELEASE, must_succeed=False)
        if upgrade.returncode:
            require(not CONTROL and s.profiles.name in upgrade.stderr, f"set-up: {upgrade.stderr.strip()}")
            return "the upgrade was refused, and named the profiles node"
        statuses = [fleet.admin("DELETE", f"/v1/users/{new_id()}").status for _ in range(3)]
        seen = f"the upgrade went through, and erasures then got {statuses}"
        require(statuses == [200] * 3, seen)
        return seen


run(check)
