"""A list that is uploaded while the ledger waits for the time must last for its `ttl` after `ledger confirm-time`.

The machines boot after an outage of three hours. A list with a `ttl` of two hours is uploaded, and then the time is
confirmed. With --suspended nothing boots, and only the wall clocks have run on. With --control the upload comes after
the confirmation. Needs libfaketime.
"""

import sys
import time

from lib.check import eventually, require, run
from lib.clocks import shifted_clock
from lib.fleet import SMALL_JVM
from lib.users import CONTROL, blocking, new_id, shop

BOOTS = "--suspended" not in sys.argv


def check() -> str:
    with shop() as s:
        fleet = s.fleet
        s.found()
        fleet.create(blocking("shoes", "buyers"))
        fleet.kill(*fleet.nodes)
        boot_id = fleet.dir / "boot_id"
        boot_id.write_text(new_id())
        boot = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.boot-id-file={boot_id}"} if BOOTS else {}
        for node in fleet.nodes:
            node.env = shifted_clock(3 * 3600) | boot
            fleet.launch(node)
        if BOOTS:
            waits = eventually(lambda: fleet.metric(fleet.ledgers[0], "tamberlane_ledger_awaits_time"), 60)
            require(waits, "set-up: the ledger does not wait for the time")
        else:
            fleet.spend("shoes")

        buyer = new_id()
        if CONTROL:
            fleet.operate("ledger", "confirm-time")
        s.upload("buyers", [buyer], "?ttl=2h", wait=False)
        uploaded = time.monotonic()
        fleet.operate("ledger", "confirm-time")
        s.bid("shoes", new_id())
        time.sleep(3)
        bids, members = s.count("shoes", buyer), s.audience("buyers")["members"]
        age = time.monotonic() - uploaded
        seen = f"{age:.0f} s into a ttl of 2 h, the list has {members} members, and its user got {bids} of 40 bids"
        require((members, bids) == (1, 0), seen)
        return seen


run(check)
