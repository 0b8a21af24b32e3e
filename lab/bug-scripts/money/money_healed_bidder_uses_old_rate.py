"""A bidder that was cut off while a rate changed makes no bid at the old rate once it is back.

Only the first shard has the rates, and another's permit may come sooner. With --control there is only one shard.
"""

import json
import sys
import tempfile
import time
from decimal import Decimal

from lib.check import eventually, require, run
from lib.client import JSON
from lib.cluster import Cluster, local_cluster
from lib.exchange import bids_in
from lib.fixtures import campaign, request

SHARDS = "1" if "--control" in sys.argv else "3"
CPM = Decimal(2)


def rate_of_next_bid(cluster: Cluster, url: str) -> Decimal:
    body = json.dumps(request("any")).encode()
    bids = eventually(lambda: bids_in(cluster.client.call("POST", url, body, JSON)), 60, 0.002)
    require(bids, "no bid came in 60 s")
    return round(CPM / bids[0].cpm, 2)


def check() -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
        print("- {name: euro, currency: EUR}", file=file, flush=True)
        with local_cluster(regions=3, options=["--shards", SHARDS, "--exchanges", file.name]) as cluster:
            bidder = [node for node in cluster.settings["nodes"] if node["role"] == "bidder"][-1]
            url, rates = bidder["bid_urls"]["euro"], [Decimal(108 + step) / 100 for step in range(7)]
            cluster.api("PUT", "/v1/rates", {"rates": {"EUR": str(rates[0])}})
            cluster.create([campaign(f"c{number}", cpm=str(CPM), targeting={}) for number in range(12)])
            used = [rate_of_next_bid(cluster, url)]
            for rate in rates[1:]:
                time.sleep(3)
                cluster.partition(bidder["region"])
                cluster.api("PUT", "/v1/rates", {"rates": {"EUR": str(rate)}})
                time.sleep(3)
                cluster.heal()
                used.append(rate_of_next_bid(cluster, url))
    old = sum(found != rate for found, rate in zip(used, rates))
    require(not old, f"the first bid had an old rate after {old} of {len(rates) - 1} partitions")
    return "every first bid had the new rate"


run(check)
