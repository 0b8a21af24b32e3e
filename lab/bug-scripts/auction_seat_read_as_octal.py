#!/usr/bin/env python3
"""X17, X21: a bid carries the exchange's seat, and there is no bid where bseat names that seat.

The exchange's settings say `seat: 0042`. They must be refused, or mean the seat 0042. With --control it is in quotes.
"""

import json
import tempfile
import time
from pathlib import Path

from lib.check import Failure, Json, require, run
from lib.client import JSON, Call
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, one_bid

SEAT = '"0042"' if CONTROL else "0042"


def offer(cluster: Cluster, body: Json) -> Call:
    url = next(node for node in cluster.settings["nodes"] if node["role"] == "bidder")["bid_urls"]["ssp"]
    return cluster.client.call("POST", url, json.dumps(body).encode(), JSON)


def judge(exchanges: Path) -> str:
    with local_cluster(regions=1, rtt="0", options=["--exchanges", str(exchanges)]) as cluster:
        cluster.create([campaign("seated")])
        one_bid(cluster, cluster.bidders[0], "seated", exchange="ssp")
        time.sleep(2)  # for more than its first money
        seat = offer(cluster, request("seated")).json()["seatbid"][0]["seat"]
        blocked = offer(cluster, request("seated", bseat=["0042"])).status
        allowed = offer(cluster, request("seated", wseat=["0042"])).status
        figure = f"bids name the seat {seat}, bseat 0042 gets {blocked} and wseat 0042 gets {allowed}"
        require((seat, blocked, allowed) == ("0042", 204, 200), figure)
        return figure


def check() -> str:
    with tempfile.TemporaryDirectory() as folder:
        key, exchanges = Path(folder, "key"), Path(folder, "exchanges.yaml")
        key.write_text("a-key-for-this-check")
        exchanges.write_text(f"- name: ssp\n  key_files: [{key}]\n  seat: {SEAT}\n")
        try:
            return judge(exchanges)
        except Failure as failure:
            if not CONTROL and "cluster up` exited" in str(failure) and "seat" in str(failure):
                return "the setting was refused"
            raise


run(check)
