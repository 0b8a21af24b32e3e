"""After a restore, timely wins that the backup's budgets cover must be charged, on any number of shards.

An order of $100 has a member in each of four shards. After the backup one of them bids $60, and no budget changes.
The wins are sent together after the restore. The control has one shard.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import restore
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1 if CONTROL else 4)
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "100"})
        fleet.create(*(campaign(name, budget="1000", cpm="1000.00", order="spring") for name in "abcdefgh"))
        time.sleep(3)
        backup = fleet.backup()
        bids = fleet.bids("a", 60, seconds=60)

        restore(fleet, backup)
        time.sleep(3)
        require(fleet.bill(bids) == {204: len(bids)}, "the wins were not acknowledged")
        time.sleep(5)
        spend = fleet.spend("a")
        flagged = sum("restore" in win["flags"] for win in fleet.wins())
        seen = (
            f"of $60 in timely wins under an unchanged order of $100, ${spend['charged']} is charged and "
            f"${spend['written_off']} written off, in {flagged} lines flagged `restore`"
        )
        print(fleet.operate("ledger", "settle").stderr)
        require(spend["written_off"] == 0, seen)
        return seen


run(check)
