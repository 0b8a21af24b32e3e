"""The keyed repeat of a change of members undoes no later change.

A member is removed under an Idempotency-Key. It then joins again on an empty disk, and the removal is repeated
at another node. Then the same is done with a member that removes itself. With --control it is not repeated.
"""

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(3) as rig:
        fleet = rig.fleet
        first, second, third = fleet.ledgers
        for asked in first, third:
            removal = "POST", f"/v1/ledger/remove?node={third.name}", b"", {"Idempotency-Key": asked.name}
            if asked is third:
                fleet.api(*removal, at=third)
            fleet.stop(third)
            fleet.wipe(third)
            if asked is first:
                fleet.api(*removal, at=first)
            rig.launch(third)
            joined = eventually(lambda: rig.change("add", third, at=first).returncode == 0, 60)
            require(joined, "setup: it did not join")
            if not CONTROL:
                answer = fleet.admin(*removal, at=second)
                require(answer.status == 200 or (asked is third and "another key" in answer.text), f"it got {answer}")
            shards = fleet.api("GET", "/v1/ledger/members", at=second).json()["shards"]
            figure = f"the members are {[shard['members'] for shard in shards]}"
            stays = all(third.name in shard["members"] for shard in shards)
            require(stays, f"the repeat removed {third.name}: {figure}")
        return figure


run(check)
