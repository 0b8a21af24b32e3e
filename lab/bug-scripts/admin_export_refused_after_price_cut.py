#!/usr/bin/env python3
"""A18, P14: an export imports back as it is, into another fleet too.

One of three campaigns has a `min_bid_cpm` of $1, and its `bid_cpm` is cut to $0.80. With --control it is cut to $1.20.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as old, fleet_folder() as new:
        for fleet in old, new:
            fleet.lay_out(ledgers=1)
            fleet.prepare(fleet.ledgers[0], "init")
            fleet.start(*fleet.ledgers)
        old.create(campaign("a"), campaign("b", bid_strategy="lowest_cost", min_bid_cpm="1"), campaign("c"))
        old.api("PATCH", "/v1/campaigns/b", {"bid_cpm": "1.20" if CONTROL else "0.80"})
        file = old.dir / "export.jsonl"
        file.write_text(old.operate("campaigns", "export").stdout)
        result = new.operate("campaigns", "import", file, must_succeed=False)
        made = len(new.api("GET", "/v1/campaigns").json()["campaigns"])
        figure = f"the other fleet took {made} of the 3 exported campaigns: {result.stderr or result.stdout}"
        require(made == 3, figure)
        return figure


run(check)
