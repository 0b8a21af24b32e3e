"""The pause of an advertiser with very many campaigns stops every other advertiser's bids too.

The advertiser has a budget and 200,000 small campaigns. The control renames it instead.
"""

import time

from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.stress import CONTROL, leader, one_region, store_all, term
from lib.load import metrics

CAMPAIGNS, WATCH_S, ALLOWED_S = 200_000, 45, 5


def check() -> str:
    with one_region() as cluster:
        exchange = Exchange(cluster)
        cluster.api("PUT", "/v1/advertisers/acme", {"total_budget": "1000000"})
        cluster.create([campaign("other", advertiser="zenith")])
        stored = store_all(cluster, leader(cluster), lambda n: campaign(f"c{n}", "50"), CAMPAIGNS, 5_000)
        require(set(stored) == {200}, f"set-up: the import got {stored}")
        exchange.get_bid(f"c{CAMPAIGNS - 1}", seconds=120)
        exchange.get_bid("other", seconds=60)
        with exchange.traffic(["other"], 20, threads=4):
            time.sleep(10)
            before = term(cluster)
            edit = cluster.api("PATCH", "/v1/advertisers/acme", {"name": "Acme"} if CONTROL else {"status": "paused"})
            print("the edit was answered", flush=True)
            time.sleep(WATCH_S)
        print({key: value for key, value in metrics(cluster.bidders[0]).items() if "no_bids_total{" in key and value})
        earlier = [bool(each.bids) for each in exchange.auctions if edit.began - 8 < each.call.began < edit.began]
        later = [each for each in exchange.auctions if each.call.began > edit.began]
        times = sorted([edit.began, *(each.call.began for each in later if each.bids), later[-1].call.began])
        gap, start = max((after - at, at) for at, after in zip(times, times[1:]))
        figure = (
            f"another advertiser bid on {sum(earlier)} of {len(earlier)} requests "
            f"before the edit, and on {len(times) - 2} of "
            f"{len(later)} after it, with none for {gap:.1f} s from {start - edit.began:.1f} "
            f"s on; {term(cluster) - before} new terms"
        )
        require(gap < ALLOWED_S, figure)
        return figure


run(check)
