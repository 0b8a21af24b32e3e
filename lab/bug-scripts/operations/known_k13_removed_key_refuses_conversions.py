"""A conversion within 30 days of its bid must count, after a key's removal that every check accepts (C13, S10, K13).

The fleet's windows are short, so the enforced wait is 25 s where the default is 7 hours. A refusal of the removal
passes, and so does a longer wait. With --control the old key stays.
"""

from lib.known_common import addresses, removes_old_key, rotate, tagged
from lib.check import require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="10s", max_billing_window="10s", horizon="15s")
        fleet.create(tagged("shop"))
        _, conversion = addresses(fleet.bids("shop", 1)[0])
        allowed = rotate(fleet, fleet.bidders[0])
        if not CONTROL and not removes_old_key(fleet, allowed):
            return "the old key can't be removed yet"
        status = fleet.notify(conversion + "?ref=order-1&value=20")
        counted = fleet.spend("shop")["conversions"]
        figure = f"a conversion within two minutes of its bid got {status}, and {counted} counted"
        require((status, counted) == (204, 1), figure)
        return figure


run(check)
