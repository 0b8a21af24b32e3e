#!/usr/bin/env python3
"""P19, P20, X16: a campaign bids a deal's agreed price whenever its `bid_cpm` covers it, and ranks at that price.

A campaign has an auction deal, where a modifier brings it to $0.20, and a fixed deal at $1.50. The request lists the
auction deal first. With --control it lists the fixed one first.
"""

from auction_common import CONTROL, one_bid, one_region
from lib.check import require, run
from lib.fixtures import campaign, request


def check() -> str:
    deals = [{"id": "open", "at": 1, "bidfloor": 0.1}, {"id": "fixed", "at": 3, "bidfloor": 1.5, "guar": 1}]
    tenth = [{"targeting": {"properties": ["sale.example"]}, "factor": "0.1"}]
    with one_region() as cluster:
        cluster.create([campaign("sale", cpm="2", targeting={"deals": ["fixed", "open"]}, bid_modifiers=tenth)])
        bid = one_bid(cluster, request("sale", {"pmp": {"deals": deals[::-1] if CONTROL else deals}}))
        figure = f"it bid ${bid['price']} through the deal '{bid['dealid']}', where $1.5 is agreed in 'fixed'"
        require(bid["dealid"] == "fixed", figure)
        return figure


run(check)
