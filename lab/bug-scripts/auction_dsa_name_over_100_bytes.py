#!/usr/bin/env python3
"""E33, E9: a DSA name of under 100 letters and over 100 bytes is taken with no warning, and Prebid Server throws its
bids away.

With --control the name has as many letters, in ASCII.
"""

from auction_common import CONTROL, bids_of, is_taken_silently, one_region, post
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign, request

GREEK = "Ελληνική Ανώνυμη Εμπορική και Βιομηχανική Εταιρεία Τροφίμων"


def check() -> str:
    with one_region({"name": "prebid", "profile": "prebid-server"}) as cluster:
        ad = banner(dsa={"paid": "a" * len(GREEK) if CONTROL else GREEK})
        if not is_taken_silently(cluster, campaign("sale", creatives=[ad]), "dsa"):
            return "the name is refused, or has a warning"
        body = request("sale", regs={"ext": {"dsa": {"dsarequired": 2, "pubrender": 2}}})
        bids = eventually(lambda: bids_of(post(cluster, body, "prebid")), 10)
        require(bids or not CONTROL, "set-up: no bid")
        for name in (bid["ext"]["dsa"]["paid"] for bid in bids):
            # Prebid Server's dsa.Validate
            require(len(name.encode()) <= 100, f"a bid's `paid` has {len(name)} letters and {len(name.encode())} bytes")
        return "Prebid Server would refuse no bid"


run(check)
