"""A false date that an operator confirms, and then undoes. Only the ledger nodes' clocks are ever wrong."""

import time

from ops_clocks import shifted_clock
from ops_fleet import Fleet

DAY = 86_400


def confirm_clocks(fleet: Fleet, seconds_ahead: int) -> None:
    """Restarts the ledger nodes under such wall clocks, and runs `ledger confirm-time --back`."""
    fleet.stop(*fleet.ledgers)
    for node in fleet.ledgers:
        node.env = shifted_clock(seconds_ahead) if seconds_ahead else {}
    fleet.start(*fleet.ledgers)
    fleet.operate("ledger", "confirm-time", "--back")
    time.sleep(2)
