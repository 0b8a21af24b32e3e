#!/usr/bin/env python3
"""E38, X65: if `poddedupe` lists 2, a pod's ads share no category.

Two car makers' spots are both Automotive: IAB2 in taxonomy 1, and 1 in taxonomy 2. With --control both say IAB2.
"""

from auction_common import CONTROL
from lib.check import require, run
from pods_common import bids_in_pod

OLD = {"categories": ["IAB2"]}
NEW = {"categories": ["1"], "category_taxonomy": 2}


def check() -> str:
    bids = bids_in_pod({"domain": "acme.example"} | OLD, {"domain": "rival.example"} | (OLD if CONTROL else NEW), 2)
    figure = f"Automotive ads took {len(bids)} of the pod's 2 slots"
    require(len(bids) == 1, figure)
    return figure


run(check)
