"""A ledger whose majority answers slowly must still take the edits that cut nothing.

Three ledger nodes are 0.45 s apart by round trip. Patches then raise a daily budget, a total budget and a price, resume
a campaign, and rename one. In the control they are 0.1 s apart.
"""

import time

from lib.ledger import CONTROL, ledger
from lib.check import require, run
from lib.fixtures import campaign

PATCHES = {"daily_budget": "200", "total_budget": "2000", "bid_cpm": "3.00", "status": "active", "name": "Spring"}
TRIES = 4  # The first after a quiet spell can't tell a slow majority from a lost one.


def check() -> str:
    with ledger(3, shards=1) as rig:
        fleet = rig.fleet
        fleet.create(*(campaign(f"c{n}", "100", total_budget="1000", status="paused") for n in range(len(PATCHES))))
        rig.relay.delay = 0.05 if CONTROL else 0.225
        time.sleep(3)
        leader, refused = rig.leader(fleet.ledgers), []
        for number, (field, value) in enumerate(PATCHES.items()):
            tries = (fleet.admin("PATCH", f"/v1/campaigns/c{number}", {field: value}, at=leader) for _ in range(TRIES))
            if all(answer.status != 200 for answer in tries):
                refused.append(field)
        require(not refused, f"{len(refused)} of {len(PATCHES)} patches that cut nothing were refused: {refused}")
        return "every patch was taken"


run(check)
