#!/usr/bin/env python3
"""R36: wins are taken and counted while a fleet rolls from b3ad4fd6, which has format 8 too.

The bidder is upgraded first, and wins for a user with two `eids` ids. With --control that user has one.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from ops_fleet import THIS_RELEASE, old_release
from users_common import CONTROL, capped, new_id, shop

SOURCE = "ids.example"


def check() -> str:
    with shop() as s:
        fleet = s.fleet
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "eid_sources": [SOURCE]}
        s.lay_out(release=old_release(fleet.dir, "b3ad4fd6"), exchanges=[exchange])
        fleet.bidders[0].release = THIS_RELEASE
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(capped("once"), campaign("plain"))
        uids = [{"id": new_id()} for _ in range(1 if CONTROL else 2)]
        bids = [s.bid("once", {"user": {"eids": [{"source": SOURCE, "uids": uids}]}}), *fleet.bids("plain", 5)]
        answers = []
        for bid in bids:
            answers.append(fleet.notify(bid.notice(None)))
            time.sleep(1)
        later = s.count("plain", new_id())
        for node in fleet.ledgers + fleet.brokers:
            fleet.stop(node)
            node.release = THIS_RELEASE
            fleet.start(node)
        eventually(lambda: len(fleet.wins()) == len(bids), 30)
        figure = f"notices got {answers}, then {later} of 40 bids; {len(fleet.wins())} of 6 wins after the roll"
        require(set(answers) == {204}, figure)
        return figure


run(check)
