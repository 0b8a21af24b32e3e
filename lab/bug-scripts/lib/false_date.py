"""A false date that an operator confirms, and then undoes. Only the ledger nodes' clocks are ever wrong."""

import time

from lib.check import eventually, require
from lib.clocks import shifted_clock
from lib.fleet import Fleet

DAY = 86_400


def starts_in_doubt(fleet: Fleet) -> bool:
    """Starts the only ledger node, and says whether it asks for `confirm-time` in place of getting ready."""
    (ledger,) = fleet.ledgers
    fleet.launch(ledger)

    def asks() -> bool:
        answers = fleet.client.call("GET", ledger.url + "/healthz").status == 200
        return answers and fleet.metric(ledger, "tamberlane_ledger_awaits_time") > 0

    require(eventually(lambda: fleet.is_ready(ledger) or asks(), 90), "set-up: the ledger did not start")
    time.sleep(3)  # It may be ready just before it hears its clock.
    return asks()


def confirm_clocks(fleet: Fleet, seconds_ahead: int) -> None:
    """Restarts the ledger nodes under such wall clocks, and runs `ledger confirm-time --back`."""
    fleet.stop(*fleet.ledgers)
    for node in fleet.ledgers:
        node.env = shifted_clock(seconds_ahead) if seconds_ahead else {}
    fleet.start(*fleet.ledgers)
    fleet.operate("ledger", "confirm-time", "--back")
    time.sleep(2)
