#!/usr/bin/env python3
"""P21, P29: a model can't be deleted while a campaign names it, and a name that is no table is refused.

One user deletes an unused model while another gives it to a campaign, in a ledger of 20,000 campaigns. With --control
the second call waits for the first one's answer.
"""

import time

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

TRIES = 10


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("a-sale"), *(campaign(f"other-{n}", status="paused") for n in range(20_000)))
        fleet.bids("a-sale", 1)
        for attempt in range(1, TRIES + 1):
            path = f"/v1/models/sites-{attempt}"
            fleet.api("PUT", path, b"property,factor\nnews.example,0.5\n", {"Content-Type": "text/csv"})
            calls = [("DELETE", path), ("PATCH", "/v1/campaigns/a-sale", {"bid_model": f"sites-{attempt}"})]
            if in_parallel(lambda call: fleet.admin(*call).status, calls, 1 if CONTROL else 2) != [200, 200]:
                continue
            time.sleep(5)
            bids = sum(len(fleet.ask("a-sale")) for _ in range(40))
            problems = [each["code"] for each in fleet.api("GET", "/v1/campaigns/a-sale/funnel").json()["problems"]]
            require(
                fleet.admin("GET", path).status == 200,
                f"both calls got 200 at try {attempt}, and the campaign names a model that is gone; "
                f"it bid on {bids} of 40 requests, and its funnel's problems are {problems}",
            )
        return f"one of the two calls was refused in each of {TRIES} tries"


run(check)
