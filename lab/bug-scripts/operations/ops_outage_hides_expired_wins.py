"""A range of wins that has begun to expire must get 410, also if the ledger was once down (F8, docs/finance.md).

The fleet is down for three hours. Later wins pass `win_retention: 1h`, and finance downloads from just before them.
With --control there is no outage. The ledger's clocks run fast, so that two hours take minutes. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import NDJSON, TRY_AGAIN
from lib.fixtures import campaign
from lib.money import faketime
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder

SPEED = 30
OUTAGE_S = 0 if CONTROL else 3 * 3600
SNAPSHOTS = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=50000"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="10s", horizon="150m", win_retention="1h")
        (ledger,) = fleet.ledgers
        fleet.kill(*fleet.nodes)
        for node in fleet.nodes:
            node.env = shifted_clock(OUTAGE_S)
        fleet.start(*fleet.nodes)
        fleet.operate("ledger", "confirm-time")

        fleet.create(campaign("sale", "1000", "1000.00"))
        bids = fleet.bids("sale", 21)
        require(fleet.bill(bids[:20]) == {204: 20}, "set-up: the wins were not acknowledged")
        first = min(win["bid_time"] for win in fleet.wins())
        fleet.kill(ledger)
        ledger.env = faketime(f"+{OUTAGE_S} x{SPEED}", monotonic_too=True) | SNAPSHOTS
        began = time.time()
        fleet.launch(ledger)
        # A file of the win log is deleted once the next one is older than the retention.
        time.sleep(72 * 60 / SPEED)
        require(fleet.bill(bids[20:]) == {204: 1}, "set-up: the last win was not acknowledged")
        expired = eventually(lambda: any(fleet.data(ledger).rglob("kept-from-*")), 100 * 60 / SPEED, 1)
        require(expired, "set-up: no wins have expired")
        fleet.kill(ledger)
        ledger.env = shifted_clock(OUTAGE_S + int((time.time() - began) * SPEED))
        fleet.launch(ledger)
        confirmed = eventually(lambda: not fleet.operate("ledger", "confirm-time", must_succeed=False).returncode, 90)
        require(confirmed, "set-up: the time was not confirmed")

        answer = fleet.admin("GET", f"/v1/wins?from={first}", headers={"Accept": NDJSON})
        require(answer.status not in TRY_AGAIN, f"set-up: {answer}")
        seen = f"the download got {answer.status}, with {answer.text.count('bid_id')} of 21 wins"
        require(answer.status == 410, seen)
        return seen


run(check)
