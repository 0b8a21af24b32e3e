"""A win that is refused because a restore lost its campaign must not be reported as past the horizon.

The win is seconds old, and the horizon an hour. With --control the campaign is in the backup.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("shoes" if CONTROL else "hats"))
        backup = fleet.backup()
        fleet.create(campaign("shoes"))
        (bid,) = fleet.bids("shoes", 1)
        made = time.monotonic()
        fleet.restore(backup)
        fleet.create(campaign("shoes"))  # step 5: make the lost edits again
        fleet.operate("bidding", "start")
        fleet.bill([bid])
        answer = fleet.client.call("GET", fleet.bidders[0].bid_address + bid.notice())
        cause = answer.headers.get("tamberlane-error", "")
        footer = fleet.operate("spend").stdout.strip().splitlines()[-1]
        said = (
            f"a win {time.monotonic() - made:.0f} s after its bid got {answer.status} '{cause}', and spend ends"
            f" '{footer}'"
        )
        require(not any("horizon" in text and "restore" not in text for text in (cause, footer)), said)
        return said


run(check)
