#!/usr/bin/env python3
"""E37, X65: one advertiser's domain, with its subdomains, takes at most one imp of a pod.

Two spots name shop.acme.example and cars.acme.example. With --control the first names acme.example.
"""

from auction_common import CONTROL
from lib.check import require, run
from pods_common import bids_in_pod


def check() -> str:
    bids = bids_in_pod(
        {"domain": "acme.example" if CONTROL else "shop.acme.example"}, {"domain": "cars.acme.example"}, 1
    )
    figure = f"one advertiser took {len(bids)} of the pod's 2 slots, as {sorted(bid['adomain'][0] for bid in bids)}"
    require(len(bids) == 1, figure)
    return figure


run(check)
