"""Downloads of an order's changes hold all of its history in the heap, and run the ledger node out of it.

The order has 20 long labels, and its budget has been cut 12,000 times. The node has the 2 GB of heap of docs/sizing.md.
The control does the same with a campaign.
"""

import json
from collections import Counter

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, at, cutting, download, keep_only_ledgers, one_region, require_alive, slowest

EDITS, DOWNLOADS = 12_000, 16
LABELS = [f"{n:02} € " + "x" * 250 for n in range(20)]


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        keep_only_ledgers(cluster)
        (node,) = cluster.ledgers
        cluster.create([campaign("c0"), campaign("spring", labels=LABELS)])
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "labels": LABELS})
        edited, name = ("/v1/campaigns/spring", "spring") if CONTROL else ("/v1/orders/spring", "orders/spring")
        cut = lambda n: at(
            cluster, node, "PATCH", edited, json.dumps({"total_budget": str(900_000 - n)}).encode()
        ).status
        print("the edits got", dict(Counter(in_parallel(cut, range(EDITS), 100))), flush=True)
        require(cluster.api("GET", edited).json()["version"] > 0.8 * EDITS, "set-up: too few edits were made")
        require_alive(cluster, "set-up")
        path = f"/v1/changes?campaign={name}"
        with cutting(cluster, node) as cuts:
            answers = Counter(in_parallel(lambda _: download(cluster, node, path, seconds=60), range(DOWNLOADS)))
        figure = f"{DOWNLOADS} downloads of {path} got {dict(answers)}"
        require_alive(cluster, figure)
        figure += f", and the slowest cut meanwhile took {slowest(cuts):.0f} s"
        require(slowest(cuts) < 10, figure)
        return figure


run(check)
