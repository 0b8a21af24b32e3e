#!/usr/bin/env python3
"""E31, E9: where a disclosure is optional and the publisher can't show it, the bid says `adrender: 0`, which Prebid
Server throws away.

The same ad without `dsa` is taken. With --control the publisher could show it (`pubrender` 1).
"""

from auction_common import CONTROL, bids_of, one_bid, one_region, post
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign, request

PUBRENDER = 1 if CONTROL else 0


def check() -> str:
    with one_region({"name": "prebid", "profile": "prebid-server"}) as cluster:
        cluster.create([campaign("sale", creatives=[banner(dsa={"paid": "Acme"})])])
        one_bid(cluster, request("sale"), "prebid")
        body = request("sale", regs={"ext": {"dsa": {"dsarequired": 1, "pubrender": PUBRENDER}}})
        bids = eventually(lambda: bids_of(post(cluster, body, "prebid")), 3)
        require(bids or not CONTROL, "set-up: no bid")
        for dsa in (bid.get("ext", {}).get("dsa", {}) for bid in bids):
            # Prebid Server's dsa.Validate
            require(PUBRENDER != 0 or dsa.get("adrender", 1) == 1, f"pubrender 0 got {dsa}: neither side will render")
        return "Prebid Server would refuse no bid"


run(check)
