"""A small sheet that removes long block lists holds the ledger in one log entry for seconds.

So many campaigns share a block list of 1 MB, and a CSV of a few kilobytes empties that cell. Another advertiser's
campaign bids meanwhile, and its wins are sent as they come. The control's sheet lowers their prices instead.
"""

import time
from collections import Counter

from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.stress import CONTROL, leader, one_region, store_all, term

CAMPAIGNS = 500
BLOCKED = [f"{'a' * 60}.{'b' * 60}.{'c' * 60}.site-{n}.example" for n in range(5_000)]


def check() -> str:
    with one_region() as cluster:
        exchange = Exchange(cluster)
        cluster.create([campaign("other", advertiser="zenith")])
        row = lambda n: campaign(f"c{n}", status="paused", targeting={"blocked_properties": BLOCKED})
        stored = store_all(cluster, leader(cluster), row, CAMPAIGNS, 10)
        require(set(stored) == {200}, f"set-up: the import got {stored}")
        column, cell = ("bid_cpm", "1.00") if CONTROL else ("blocked_properties", "")
        sheet = cluster.scratch / "sheet.csv"
        sheet.write_text(f"id,{column}\n" + "".join(f"c{n},{cell}\n" for n in range(CAMPAIGNS)))
        exchange.warm_up("other")
        waits = []

        def bill(bid) -> None:
            exchange._notices.submit(lambda: waits.append(exchange.notify(cluster.bidders[0], bid.notice())))

        with exchange.traffic(["other"], 20, bill, threads=4):
            time.sleep(15)
            before, began = term(cluster), time.monotonic()
            done = cluster.cli("campaigns", "import", sheet, seconds=200, must_succeed=False)
            took = time.monotonic() - began
            time.sleep(8)
        terms = term(cluster) - before
        late = [call for call in waits if call.began > began]
        print("before:", max(call.answered - call.began for call in waits if began - 8 < call.began < began - 1))
        longest = max(call.answered - call.began for call in late)
        missed = sum(not auction.bids for auction in exchange.auctions if auction.call.began > began)
        figure = (
            f"the sheet of {sheet.stat().st_size} bytes exited {done.returncode} after "
            f"{took:.0f} s and {terms} new terms; another "
            f"advertiser's wins got {dict(Counter(call.status for call in late))} after "
            f"up to {longest:.1f} s, and it lost {missed} bids"
        )
        require(longest < 1.5 and not terms, figure)
        return figure


run(check)
