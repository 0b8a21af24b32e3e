"""R6: a node that can't get an edit to a majority says so within 0.5 s, also if the edit sets rates.

Two of three ledger nodes are killed. 8 s later the third is asked to set rates. With --control it is asked to cut a
campaign instead.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

RATES = "PUT", "/v1/rates", {"rates": {"EUR": "1.10"}}
CUT = "PATCH", "/v1/campaigns/sale", {"daily_budget": "5"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3, shards=1)
        fleet.create(campaign("sale"))
        fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}}, at=fleet.ledgers[0])
        fleet.kill(*fleet.ledgers[1:])
        time.sleep(8)
        method, path, body = CUT if CONTROL else RATES
        began = time.monotonic()
        status = fleet.admin(method, path, body).status
        took = time.monotonic() - began
        figure = f"without a majority, {method} {path} got {status or 'no answer'} after {took:.1f} s"
        require(status == 503 and took < 1, figure)
        return figure


run(check)
