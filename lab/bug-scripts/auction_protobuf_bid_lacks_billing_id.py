#!/usr/bin/env python3
"""E19, W26, E12: a protobuf request that lists billing ids and also has one of the IAB's `ext` messages gets a bid that
names none.

With --control `regs.ext.gdpr` is sent in Google's extension, and not in the IAB's.
"""

from auction_common import CONTROL, field, one_bid, one_region, post
from lib.check import eventually, require, run
from lib.fixtures import campaign, request

IMP = field(1, "1") + field(2, field(1, 300) + field(2, 250)) + field(1009, field(1, 456))
REGS = field(1001 if CONTROL else 99, field(1, 0))
BODY = field(1, "r") + field(2, IMP) + field(3, field(3, "sale.example")) + field(8, 500) + field(14, REGS)


def check() -> str:
    with one_region({"name": "ssp", "billing_ids": [456]}) as cluster:
        cluster.create([campaign("sale")])
        bid = one_bid(cluster, request("sale", {"ext": {"billing_id": [456]}}, regs={"ext": {"gdpr": 0}}), "ssp")
        require(bid["ext"]["billing_id"] == 456, "set-up: the JSON bid has no billing id")
        answer = eventually(lambda: post(cluster, BODY, "ssp", {"Content-Type": "application/x-protobuf"}).body, 3)
        require(answer or not CONTROL, "set-up: no bid")
        require(
            not answer or field(10, 456) in answer, "the JSON bid names billing id 456, and the protobuf bid names none"
        )
        return "the bid names its billing id, or is not made"


run(check)
