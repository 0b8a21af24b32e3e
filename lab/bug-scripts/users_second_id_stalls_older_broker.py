#!/usr/bin/env python3
"""R36: a fleet of b3ad4fd6, which has format 8 too, takes and counts wins when it is rolled by mistake.

The bidder is upgraded first, and wins for a user with two `eids` ids. With --control the fleet is stopped whole and
upgraded before that win, as the changelog says.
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
        if not CONTROL:
            fleet.bidders[0].release = THIS_RELEASE
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(capped("once"), campaign("plain"))
        if CONTROL:
            fleet.stop(s.profiles)
            fleet.stop_all()
            for node in fleet.nodes:
                node.release = THIS_RELEASE
            fleet.start(*fleet.nodes)
        uids = [{"id": new_id()} for _ in range(2)]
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
