"""A25: the funnel lists what stops a campaign, its order or its advertiser under `problems`.

Three campaigns can never bid: one's order has a cap in a fleet with no profiles node, one's only creative awaits
approval at its only exchange, and one's only exchange has no rate. With --control they are paused too.
"""

import time

from lib.auction import CONTROL, bids_of, one_bid, one_region, post
from lib.check import require, run
from lib.fixtures import campaign, request

EXCHANGES = {"capped": "default", "unapproved": "xandr", "rateless": "euro"}


def check() -> str:
    with one_region({"name": "xandr", "profile": "xandr"}, {"name": "euro", "currency": "EUR"}) as cluster:
        cap = [{"impressions": 3, "per": "24h"}]
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "frequency_caps": cap})
        for name, exchange in EXCHANGES.items():
            fields = {"targeting": {"properties": [f"{name}.example"], "exchanges": [exchange]}}
            fields |= {"order": "spring"} if name == "capped" else {}
            cluster.create([campaign(name, status="paused" if CONTROL else "active", **fields)])
        cluster.create([campaign("plain")])
        one_bid(cluster, request("plain"))
        for _ in range(100):
            for name, exchange in EXCHANGES.items():
                body = request(name, device={"ifa": "6d92078a-8246-4ba4-ae5b-76104861e7dc"})
                require(not bids_of(post(cluster, body, exchange)), f"set-up: {name} bid")
            time.sleep(0.1)
        funnels = {name: cluster.api("GET", f"/v1/campaigns/{name}/funnel").json() for name in EXCHANGES}
        for name, funnel in funnels.items():
            print(name, funnel["state"], funnel["summary"], funnel["problems"], funnel["warnings"], sep=" | ")
        silent = [name for name, funnel in funnels.items() if not funnel["problems"]]
        figure = f"the funnel lists no problem for {len(silent)} of 3 campaigns that can't bid: {silent}"
        require(not silent, figure)
        return figure


run(check)
