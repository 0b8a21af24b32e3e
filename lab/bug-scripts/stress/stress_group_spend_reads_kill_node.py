"""Reads of one advertiser's spend, as many at once as the API admits, run a ledger node out of heap.

The advertiser has 40,000 small campaigns, and the node has the 2 GB of heap of docs/sizing.md.
The control reads one campaign's spend as often.
"""

from collections import Counter

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, cutting, download, keep_only_ledgers, one_region, require_alive, slowest, store_all

CAMPAIGNS, READS = 40_000, 256


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        keep_only_ledgers(cluster)
        (node,) = cluster.ledgers
        stored = store_all(cluster, node, lambda n: campaign(f"c{n}"), CAMPAIGNS, 5_000)
        require(set(stored) == {200}, f"set-up: the import got {stored}")
        path = "/v1/campaigns/c0/spend" if CONTROL else "/v1/advertisers/acme/spend"
        require(download(cluster, node, path) == "200", "set-up: one read failed")
        with cutting(cluster, node) as cuts:
            answers = Counter(in_parallel(lambda _: download(cluster, node, path, seconds=90), range(READS), READS))
        figure = f"{READS} reads of {path} got {dict(answers)}"
        require_alive(cluster, figure)
        figure += (
            f", and cuts meanwhile got {dict(Counter(cut.status for cut in cuts))}, "
            f"the slowest after {slowest(cuts):.0f} s"
        )
        require(slowest(cuts) < 10, figure)
        return figure


run(check)
