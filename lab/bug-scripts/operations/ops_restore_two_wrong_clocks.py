"""Two wrong clocks of five must not set the time of a restore, from which new ids count on (L18, O14).

A backup is restored while two nodes' clocks are ten days ahead, and each campaign is edited. The same backup is
restored again on right clocks, and each is edited again. Its new version must lie beyond the one used before.
The fifth node starts last. Each shard reads the clocks for itself, so several make the race likely.
With --control only one clock is wrong.
"""

from pathlib import Path

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, Fleet, fleet_folder

NAMES = [f"shoes-{number}" for number in range(24)]


def versions_after_restore(fleet: Fleet, backup: Path, budget: str) -> dict[str, int]:
    fleet.stop(*fleet.ledgers)
    for node in fleet.ledgers:
        fleet.wipe(node)
    in_parallel(lambda node: fleet.prepare(node, "restore", backup), fleet.ledgers)
    for node in fleet.ledgers[:4]:
        fleet.launch(node)
    eventually(lambda: all(map(fleet.is_ready, fleet.ledgers[:4])), 30)
    fleet.start(fleet.ledgers[4])
    require(eventually(lambda: all(map(fleet.is_ready, fleet.ledgers)), 30), "the restored ledger is not ready")
    edit = {"daily_budget": budget}
    return {name: fleet.api("PATCH", f"/v1/campaigns/{name}", edit).json()["version"] for name in NAMES}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(shards=4)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.ledgers)
        fleet.create(*map(campaign, NAMES))
        backup = fleet.backup()
        for node in fleet.ledgers[: 1 if CONTROL else 2]:
            node.env = shifted_clock(10 * 86_400)
        first = versions_after_restore(fleet, backup, "900")
        for node in fleet.ledgers:
            node.env = {}
        second = versions_after_restore(fleet, backup, "800")
        lower = [f"{first[name]} then {second[name]}" for name in NAMES if second[name] <= first[name]]
        figures = f"{len(lower)} of {len(NAMES)} campaigns got a version below one used before {lower[:1]}"
        require(not lower, figures)
        return figures


run(check)
