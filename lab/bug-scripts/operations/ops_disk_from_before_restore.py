"""A node that returns with its disk from before a restore must not serve another win log than the others (L1, L14, B3).

One machine is down during the restore, and boots later with the disk that it had. It may refuse to start, or stay
unready. If it is ready, it must list every acknowledged win. With --control its disk is emptied first.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder

SMALL_SNAPSHOTS = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=300000"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found()
        *restored, away = fleet.ledgers
        fleet.create(campaign("shoes", advertiser="acme"), campaign("boots", advertiser="globex"))
        fleet.bill(fleet.bids("shoes", 5))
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
        bids = fleet.bids("boots", 40, seconds=360)
        require(all(fleet.bill([bid]) == {204: 1} for bid in bids), "the wins were not acknowledged")
        time.sleep(20)

        if CONTROL:
            fleet.wipe(away)
        fleet.launch(away)
        if not eventually(lambda: fleet.is_ready(away), 60):
            return "the node does not serve"
        true = {line["bid_id"] for line in fleet.wins(at=restored[0])}
        call = fleet.admin("GET", "/v1/wins", at=away)
        print(f"the download there: {call.status}, {len(call.body.splitlines())} lines", flush=True)
        listed = {line["bid_id"] for line in fleet.wins(at=away)}
        require(
            listed == true,
            (
                f"{away.name} is ready, lacks {len(true - listed)} of {len(true)} acknowledged wins, "
                f"and lists {len(listed - true)} that the books lack"
            ),
        )
        return f"the node lists the same {len(true)} wins"


run(check)
