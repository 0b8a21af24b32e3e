"""docs/admin-api.md: a change of members that was made succeeds, and the ledger remembers its key.

Three members of five are in turn asked to remove themselves, under idempotency keys, as the commands of 996f03a2 ask.
With --control another member is asked.
"""

from lib.check import eventually, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=5, shards=4)
        staying = fleet.ledgers[0]
        statuses = []
        for leaving in fleet.ledgers[2:]:
            path, key = f"/v1/ledger/remove?node={leaving.name}", {"Idempotency-Key": leaving.name}
            answer = fleet.admin("POST", path, b"", key, at=staying if CONTROL else leaving)

            def has_left() -> bool:
                return all(leaving.name not in shard["members"] for shard in fleet.members(at=staying)["shards"])

            require(eventually(has_left, 10), f"set-up: the removal was not made: {answer}")
            statuses.append(answer.status)
        figure = f"the three removals were made, and got {statuses}"
        require(set(statuses) == {200}, figure)
        return figure


run(check)
