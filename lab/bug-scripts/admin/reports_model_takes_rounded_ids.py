"""A model whose deal id a spreadsheet has rounded must not silently replace a good one. A refusal that changes nothing
passes.

With --control the second file has the id whole.
"""

import time

from lib.auction import one_bid
from lib.check import require, run
from lib.fixtures import campaign, request
from lib.reports_common import CONTROL, CSV, region

DEAL = "4611686018427387904"


def check() -> str:
    with region() as cluster:
        cluster.api("PUT", "/v1/models/shade", f"deal,factor\n{DEAL},0.1\n".encode(), CSV)
        cluster.create([campaign("dealer", bid_model="shade", targeting={"deals": [DEAL]})])
        body = request("dealer", {"pmp": {"deals": [{"id": DEAL}]}})
        require(str(one_bid(cluster, body)["price"]) == "0.2", "set-up: the first model does not give $0.20")
        saved = f"deal,factor\r\n{DEAL if CONTROL else '4.61169E+18'},0.1\r\nspring,0.5\r\n"
        call = cluster.admin("PUT", "/v1/models/shade", saved.encode(), CSV)
        require(call.status in ((200,) if CONTROL else (200, 400, 409)), f"set-up: {call}")
        time.sleep(12)
        price = one_bid(cluster, body)["price"]
        figures = f"the second file got {call.status}, and the deal's bid of $0.20 is now ${price:.2f}"
        require(str(price) == "0.2", figures)
        return figures


run(check)
