"""A backup holds all that was acknowledged before the time that it prints, though one clock is wrong (O13, L18).

One node of three is an hour ahead, and serves the backup. With --control its clock is right. Needs libfaketime.
"""

import re
import time
from datetime import UTC, datetime

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        ahead = fleet.ledgers[0]
        ahead.env = shifted_clock(0 if CONTROL else 3600)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        said = fleet.operate("ledger", "backup", fleet.dir / "backup.zip", at=ahead).stdout
        printed = datetime.fromisoformat(re.findall(r"before (\S+)", said)[0])
        time.sleep(1)
        require(fleet.bill(fleet.bids("shoes", 20)) == {204: 20}, "the wins were not acknowledged")
        acknowledged = datetime.now(UTC)
        fleet.restore(fleet.dir / "backup.zip")
        found = len(fleet.wins())
        require(
            printed < acknowledged or found == 20,
            f"the backup claims all before {printed:%T}, and has {found} of 20 wins acknowledged by {acknowledged:%T}",
        )
        return f"the backup claims only what came before {printed:%T}"


run(check)
