"""A win that comes while the ledger waits for the time must count against its cap from its notice (U16, U18).

A campaign with a cap of one an hour bids in a long billing window. The machines boot after an outage of three hours,
the win comes, and then the time is confirmed. With --control the win comes after the confirmation. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.clocks import shifted_clock
from lib.fleet import SMALL_JVM
from lib.users import CONTROL, capped, new_id, shop

EXCHANGES = [{"name": "default", "key_files": ["secrets/exchange"], "billing_window": "4h"}]


def check() -> str:
    with shop() as s:
        fleet = s.fleet
        s.found(exchanges=EXCHANGES)
        fleet.create(capped("shoes", per="1h"))
        user = new_id()
        bid = s.bid("shoes", user)
        fleet.kill(*fleet.nodes)
        boot_id = fleet.dir / "boot_id"
        boot_id.write_text(new_id())
        boot = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Dtamberlane.boot-id-file={boot_id}"}
        for node in fleet.nodes:
            node.env = shifted_clock(3 * 3600) | boot
            fleet.launch(node)
        waits = eventually(lambda: fleet.metric(fleet.ledgers[0], "tamberlane_ledger_awaits_time"), 60)
        require(waits, "set-up: the ledger does not wait for the time")
        eventually(lambda: fleet.is_ready(s.profiles) and fleet.is_ready(fleet.bidders[0]), 20)
        s.count("shoes", new_id(), tries=100)

        if CONTROL:
            fleet.operate("ledger", "confirm-time")
            s.bid("shoes", new_id())
        require(fleet.bill([bid]) == {204: 1}, "set-up: the win was not acknowledged")
        won = time.monotonic()
        fleet.operate("ledger", "confirm-time")
        s.bid("shoes", new_id())
        time.sleep(3)
        print(f"at {fleet.members()['shards'][0]['time']}, the win's notice_time is {fleet.wins()[0]['notice_time']}")
        bids = s.count("shoes", user)
        seen = f"{time.monotonic() - won:.0f} s after a win under a cap of one an hour, its user got {bids} of 40 bids"
        require(not bids, seen)
        return seen


run(check)
