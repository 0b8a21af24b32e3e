"""U16, U40: a win after an erasure counts, however late the ledger learns of that erasure.

Only the west's profiles node has an erasure that the backup lacks. It is down at the restore, so the operator unlists
it, as the manual says. The user wins, and then that node is listed and started again. With --control it stays listed.
"""

import time

from lib.check import require, run
from lib.fleet import Node
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet, erased = s.fleet, new_id()
        west = Node("west-1", "profiles", {port: fleet.free_port() for port in s.profiles.ports}, fleet.release)
        fleet.nodes.append(west)
        fleet.settings["regions"].append({"name": "west", "notice_url": fleet.bidders[0].bid_address})
        for role, node in ("profiles", west), ("brokers", fleet.add("broker", "west-broker-1")):
            fleet.settings[role].append(fleet.entry(node) | {"region": "west"})
        fleet.save()
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        backup = fleet.backup()
        fleet.stop(s.profiles)
        s.erase(erased)
        fleet.stop(west)
        fleet.nodes.remove(west)

        listed = fleet.settings["profiles"]
        if not CONTROL:
            fleet.settings["profiles"] = listed[:1]
            fleet.save()
        s.restore(backup)
        fleet.create(capped("once"))
        s.win("once", erased)
        time.sleep(2.5)
        require(s.count("once", erased) == 0, "set-up: the cap does not hold")

        fleet.settings["profiles"] = listed
        fleet.save()
        fleet.nodes.append(west)
        fleet.start(west)
        time.sleep(2.5)
        s.bid("once", new_id())
        bids = s.count("once", erased)
        seen = f"after the node came back, a user who had won since the erasure got {bids} of 40 bids"
        require(bids == 0, seen)
        return seen


run(check)
