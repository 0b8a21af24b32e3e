"""Clocks that fall behind leave the date standing, so a spent campaign gets no second budget (L19, R26, B2).

A new ledger runs on right clocks, and a $1 campaign spends its day. The ledger's clock is then three days behind for
eleven minutes. With --control it stays right. With --empty the clock is behind for a few seconds before there is any
campaign, is put right, and is behind for only 45 s after the spending.
"""

import sys
import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, Fleet, fleet_folder

EMPTY = "--empty" in sys.argv
BEHIND_S = 0 if CONTROL else 3 * 86_400


def restart_ledger(fleet: Fleet, behind_s: int) -> None:
    fleet.stop(*fleet.ledgers)
    for node in fleet.ledgers:
        node.env = shifted_clock(-behind_s) if behind_s else {}
    fleet.start(*fleet.ledgers)


def buy(fleet: Fleet, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for bid in fleet.ask("shoes"):
            fleet.bill([bid])
        time.sleep(0.2)


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        if EMPTY:
            time.sleep(3)
            for behind_s in BEHIND_S, 0:
                restart_ledger(fleet, behind_s)
                time.sleep(5)
        fleet.create(campaign("shoes", "1", "100.00"))
        buy(fleet, 20)
        first = fleet.spend("shoes")
        require(first["charged"] == 1, f"setup: ${first['charged']} was charged")
        restart_ledger(fleet, BEHIND_S)
        buy(fleet, 45 if EMPTY else 660)
        day, wins = fleet.spend("shoes")["day"], fleet.wins()
        figures = f"the day was {first['day']}, and is {day}; a $1 daily budget has bought {len(wins)} wins of $0.10"
        require(day == first["day"] and len(wins) == 10, figures)
        return figures


run(check)
