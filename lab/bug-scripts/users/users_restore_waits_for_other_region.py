"""After a restore, a profiles node that is down holds back only the campaigns that target a list (U22, U39).

It alone has an erasure that the backup lacks.
"""

import time

from lib.check import eventually, require, run
from lib.fleet import Node
from lib.users import blocking, capped, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet, erased, other = s.fleet, new_id(), new_id()
        west = Node("west-1", "profiles", {port: fleet.free_port() for port in s.profiles.ports}, fleet.release)
        fleet.nodes.append(west)
        fleet.settings["regions"].append({"name": "west", "notice_url": fleet.bidders[0].bid_address})
        for role, node in ("profiles", west), ("brokers", fleet.add("broker", "west-broker-1")):
            fleet.settings[role].append(fleet.entry(node) | {"region": "west"})
        fleet.save()
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        s.upload("visitors", [erased, other])
        backup = fleet.backup()
        fleet.stop(s.profiles)
        s.erase(erased)
        fleet.stop(west)
        fleet.nodes.remove(west)

        s.restore(backup)
        fleet.create(capped("once"), blocking("shoes", "visitors"), targeting("again", "visitors"))
        require(eventually(lambda: s.count("once", new_id(), 5), 40), "the capped campaign waits for the other region")
        s.bid("shoes", new_id())
        s.win("once", erased)
        time.sleep(2.5)
        require(s.count("again", erased) + s.count("shoes", other) == 0, "an erased or blocked user got a bid")
        require("west" in s.audience("visitors")["waiting_for"], "the audience does not name the missing region")

        fleet.nodes.append(west)
        fleet.start(west)
        s.bid("again", other)
        require(s.count("again", erased) == 0, "the erased user is targeted")
        require(s.count("once", erased) == 0, "the late erasure lifted the cap of a later win")
        return "caps and blocks went on, and targeting waited for the erasure"


run(check)
