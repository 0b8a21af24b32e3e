#!/usr/bin/env python3
"""A8: edits of one campaign cost only that campaign bids.

A campaign with 100 large banners gets new banners, and one client then keeps moving its end, by imports of one row.
Another campaign, of 20 KB, is then edited once. With --control the end is left alone.
"""

import sys
import threading
import time

from lib.check import Json, eventually, require, run
from lib.cluster import NDJSON, json_lines, local_cluster
from lib.exchange import Exchange
from lib.fixtures import banner, campaign

PATIENCE_S = 15


def large_banners(text: str) -> list[Json]:
    return [banner(id=f"c{n}", markup=text + '<b class="x">&#233;</b>' * 2700) for n in range(100)]


def other(text: str) -> Json:
    return campaign("other", creatives=[banner(markup=text + "Spring sale " * 1600)])


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        exchange, (bidder,), stop = Exchange(cluster), cluster.bidders, threading.Event()
        cluster.create([campaign("busy"), other("old")])
        exchange.warm_up("busy", "other")
        edits: list[int] = []

        def move_end() -> None:
            while not stop.wait(0.2) and "--control" not in sys.argv:
                end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(4_000_000_000 + len(edits)))
                rows = f"id,end_time\nbusy,{end}\n".encode()
                edits.append(cluster.admin("PATCH", "/v1/campaigns", rows, {"Content-Type": "text/csv"}).status)

        cluster.api(
            "PATCH",
            "/v1/campaigns",
            json_lines([{"id": "busy", "creatives": large_banners("new")}]),
            {"Content-Type": NDJSON},
        )
        editor = threading.Thread(target=move_end, daemon=True)
        editor.start()
        time.sleep(2)
        cluster.api("PUT", "/v1/campaigns/other", other("new"))
        began = time.monotonic()
        bids = eventually(
            lambda: any(bid.fields["adm"].startswith("new") for bid in exchange.ask(bidder, "other").bids), PATIENCE_S
        )
        seconds = time.monotonic() - began
        stop.set()
        editor.join()
        exchange.get_bid("other", bidder)  # it bids once the edits stop
    require(bids, f"the other campaign made no bid in {PATIENCE_S} s, during {edits.count(200)} edits of the first")
    return f"the other campaign bid after {seconds:.1f} s and {edits.count(200)} edits of the first"


run(check)
