"""A bidder must start in seconds beside 1,000 small models, a tenth of the names that docs/prices.md allows.

The control has the same 10,000 rows in one model.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, at, one_region
from lib.limits_common import bids_on, restart

MODELS, ROWS = (1, 10_000) if CONTROL else (1000, 10)
LIMIT_S = 45  # docs/known-issues.md admits 20 to 30 s, and that for 400,000 campaigns


def check() -> str:
    with one_region("--ledgers", "1", java="-Xmx614m") as cluster:

        def put(number: int) -> int:
            rows = "".join(f"site{number}-{row}.example,0.5\n" for row in range(ROWS))
            body = f"property,factor\n{rows}".encode()
            return at(cluster, cluster.ledgers[0], "PUT", f"/v1/models/m{number}", body, "text/csv").status

        statuses = set(in_parallel(put, range(MODELS - 1), 4)) | {put(MODELS - 1)}
        if statuses & {400, 507}:
            return "so many models are refused"
        require(statuses == {201}, f"set-up: the models got {statuses}")
        cluster.create([campaign("shop", bid_model=f"m{MODELS - 1}")])
        began = time.monotonic()
        is_ready = restart(cluster, cluster.bidders[0], "-Xmx614m", 300)
        is_bidding = is_ready and eventually(lambda: bids_on(cluster, "shop"), 20)
        took = time.monotonic() - began
        figure = f"with {MODELS} models of {ROWS} rows, a restarted bidder was "
        require(is_bidding, figure + f"not ready and bidding after {took:.0f} s")
        require(took < LIMIT_S, figure + f"ready only after {took:.0f} s")
        return figure + f"ready after {took:.0f} s"


run(check)
