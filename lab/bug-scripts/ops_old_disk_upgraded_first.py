#!/usr/bin/env python3
"""A disk from before a restore must not serve, though its node is upgraded ahead of its peers (L1, L14).

The last release founds and restores the ledger. The node that was away may stop, or stay unready. If it is ready, it
must list the same wins as the others. With --control its disk is emptied, and it must join them.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, SMALL_JVM, THIS_RELEASE, fleet_folder, old_release

SMALL_SNAPSHOTS = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=100000"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(release=old_release(fleet.dir, "b6e10370"), shards=1)
        *restored, away = fleet.ledgers
        fleet.create(campaign("shoes", advertiser="acme"))
        backup = fleet.backup()
        for bid in fleet.bids("shoes", 150):
            fleet.bill([bid])
        time.sleep(3)

        fleet.stop_all()
        for node in restored:
            fleet.wipe(node)
            node.env = SMALL_SNAPSHOTS
        in_parallel(lambda node: fleet.prepare(node, "restore", backup), restored)
        fleet.start(*restored, *fleet.brokers, *fleet.bidders)
        fleet.operate("bidding", "start")
        fleet.create(campaign("boots", advertiser="globex"))
        require(all(fleet.bill([bid]) == {204: 1} for bid in fleet.bids("boots", 40)), "the wins were not acknowledged")
        time.sleep(40)

        if CONTROL:
            fleet.wipe(away)
        away.release = THIS_RELEASE
        fleet.launch(away)
        eventually(lambda: not away.is_running() or fleet.is_ready(away), 60)
        require(all(map(fleet.is_ready, restored)), "a restored node is not ready")
        if not away.is_running() or not fleet.is_ready(away):
            require(not CONTROL, "the emptied node did not join")
            return f"the node does not serve, and its status is {away.process.poll()}"
        true, listed = ({line["bid_id"] for line in fleet.wins(at=node)} for node in (restored[0], away))
        require(
            listed == true,
            f"{away.name} is ready, lacks {len(true - listed)} of {len(true)} acknowledged wins, "
            f"and lists {len(listed - true)} that the books lack",
        )
        return f"the node lists the same {len(true)} wins"


run(check)
