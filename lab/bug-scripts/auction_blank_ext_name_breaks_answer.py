#!/usr/bin/env python3
"""E24, X1, B1: a creative's `ext` with a blank name spoils the whole answer, other advertisers' bids too.

With --control the member has a name.
"""

from auction_common import CONTROL, bids_of, field, is_taken_silently, one_bid, one_region, post
from lib.check import eventually, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import banner, campaign, request

SIZES = {"1": (300, 250), "2": (728, 90)}


def in_json(cluster: Cluster) -> None:
    imps = [{"id": name, "banner": {"w": w, "h": h}} for name, (w, h) in SIZES.items()]
    call = post(cluster, request("other") | {"imp": imps})
    try:
        bids = bids_of(call)
    except ValueError:
        bids = []
    require(
        any(bid["cid"] == "other" for bid in bids), f"{call.status} with a body that is not JSON: {call.text[-20:]}"
    )


def in_protobuf(cluster: Cluster) -> None:
    imps = b"".join(field(2, field(1, name) + field(2, field(1, w) + field(2, h))) for name, (w, h) in SIZES.items())
    body = field(1, "r") + imps + field(3, field(3, "other.example")) + field(8, 500)
    call = post(cluster, body, headers={"Content-Type": "application/x-protobuf"})
    require(call.status == 200, f"status {call.status}" if call.status else "the connection closed with no answer")


def check() -> str:
    with one_region() as cluster:
        ad = banner(sizes=["728x90"], exchanges={"default": {"ext": {"brand" if CONTROL else "": 7}}})
        odd = campaign("odd", advertiser="odd", targeting={"properties": ["other.example"]}, creatives=[ad])
        cluster.create([campaign("other")])
        one_bid(cluster, request("other"))
        is_taken_silently(cluster, odd, "ext")
        eventually(lambda: post(cluster, request("other", {"banner": {"w": 728, "h": 90}})).status == 200, 5)
        return run_parts({"JSON": lambda: in_json(cluster), "protobuf": lambda: in_protobuf(cluster)})


run(check)
