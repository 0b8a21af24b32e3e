"""After a restore, a spooled win is charged to its own day if the backup has its campaign (O15, M19, R14).

The backup is from 23:50 on Monday. The ledger is lost at 23:50 on Tuesday, and bidders keep timely wins on their disks.
It is restored at 01:30 on Wednesday. libfaketime sets the clocks for each of the three. With --control the ledger is
only started.
"""

import time
from collections import Counter
from datetime import UTC, datetime, timedelta

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, Fleet, fleet_folder

WINS = 50
MONDAY = datetime.now(UTC).replace(hour=23, minute=50, second=0) - timedelta(days=3)
TUESDAY = MONDAY + timedelta(days=1)
WEDNESDAY = TUESDAY + timedelta(minutes=100)


def set_clocks(fleet: Fleet, moment: datetime) -> None:
    for node in fleet.nodes:
        node.env = shifted_clock(int(moment.timestamp() - time.time()))


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=3)
        set_clocks(fleet, MONDAY)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.ledgers)
        fleet.operate("ledger", "confirm-time", "--back")
        fleet.create(campaign("shoes", budget="500", cpm="100", time_zone="UTC"))
        backup = fleet.backup()
        fleet.stop_all()

        set_clocks(fleet, TUESDAY)
        fleet.start(*fleet.nodes)
        fleet.operate("ledger", "confirm-time")
        day = TUESDAY.date().isoformat()
        require(eventually(lambda: str(fleet.spend("shoes")["day"]) == day, 40), "Tuesday did not begin")
        time.sleep(3)
        bids = fleet.bids("shoes", WINS)
        fleet.kill(*fleet.ledgers)
        require(fleet.bill(bids, seconds=0) == {503: WINS}, "the wins were not spooled")
        fleet.stop_all()

        set_clocks(fleet, WEDNESDAY)
        if CONTROL:
            fleet.start(*fleet.nodes)
        else:
            fleet.restore(backup)
        require(eventually(lambda: len(fleet.wins()) == WINS, 60), "the spool was not forwarded")
        booked = Counter(
            (line["day"], line["charged"], line["written_off"], str(line["flags"])) for line in fleet.wins()
        )
        require(
            all(on == day and written_off.strip("0.") == "" for on, _, written_off, _ in booked),
            f"wins of {day}, with $500 unspent, are booked as (day, charged, written off, flags): {dict(booked)}",
        )
        return f"all {WINS} wins are charged to {day}"


run(check)
