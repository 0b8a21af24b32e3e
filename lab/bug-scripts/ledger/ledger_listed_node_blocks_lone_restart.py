"""The only member must restart with no operator, although the fleet file lists a node that has no vote (R39, L35).

A second node is listed and started empty, as steps 1 and 2 of adding a node say. The member then restarts before
`ledger add`. With --control it restarts before the second node is listed.
"""

from lib.ledger import CONTROL, ledger
from lib.check import eventually, require, run


def check() -> str:
    with ledger(1) as rig:
        fleet = rig.fleet
        (only,) = fleet.ledgers
        rig.bill(fleet.bids("sale", 10))
        if not CONTROL:
            rig.new_node()
        fleet.stop(only)
        rig.launch(only)
        if CONTROL:
            rig.new_node()
        ready = eventually(lambda: fleet.is_ready(only), 30)
        state = rig.view(only).get("state")
        bids = bool(eventually(lambda: fleet.ask("sale"), 10))
        pause = fleet.admin("PATCH", "/v1/campaigns/sale", {"status": "paused"}, at=only)
        figures = f"after its restart it says '{state}'; the fleet bids: {bids}; a pause got {pause.status}"
        require(ready and pause.status == 200, figures)
        return figures


run(check)
