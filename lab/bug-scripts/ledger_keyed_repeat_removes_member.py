#!/usr/bin/env python3
"""The keyed repeat of a change of members undoes no later change.

A member is removed under an Idempotency-Key. It then joins again on an empty disk, and the removal is repeated
at another node. With --control it is not repeated.
"""

from ledger_common import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet = rig.fleet
        first, second, third = fleet.ledgers
        removal = "POST", f"/v1/ledger/remove?node={third.name}", b"", {"Idempotency-Key": "repair"}
        fleet.stop(third)
        fleet.wipe(third)
        fleet.api(*removal, at=first)
        rig.launch(third)
        require(eventually(lambda: rig.change("add", third, at=first).returncode == 0, 60), "setup: it did not join")
        if not CONTROL:
            fleet.api(*removal, at=second)
        shards = fleet.api("GET", "/v1/ledger/members", at=second).json()["shards"]
        figure = f"the members are {[shard['members'] for shard in shards]}"
        require(all(third.name in shard["members"] for shard in shards), f"the repeat removed {third.name}: {figure}")
        return figure


run(check)
