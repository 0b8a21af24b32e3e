"""E29, R24, X15: the two lists in `imp.ext` lack the older lists' rules for a lone string. With --control they are
tidy.
"""

import json
from typing import Any

from lib.auction import CONTROL, one_bid, one_region, post
from lib.check import eventually, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign, request


def answers(cluster: Cluster, name: str, tidy: Any, untidy: Any, should_bid: bool) -> None:
    body = request("sale", {"ext": {name: tidy if CONTROL else untidy}})
    bids = eventually(lambda: post(cluster, body, "ssp").status == 200, 2)
    require(bids == should_bid, "the excluded creative bid" if bids else "no bid")


def check() -> str:
    with one_region({"name": "ssp", "billing_ids": [456]}) as cluster:
        cluster.create([campaign("sale")])
        crids = ["other", one_bid(cluster, request("sale"), "ssp")["crid"]]
        return run_parts(
            {
                "crids between commas": lambda: answers(cluster, "excluded_creatives", crids, ",".join(crids), False),
                "crids as JSON in a string": lambda: answers(
                    cluster, "excluded_creatives", crids, json.dumps(crids), False
                ),
                "an empty billing_id": lambda: answers(cluster, "billing_id", None, "", True),
            }
        )


run(check)
