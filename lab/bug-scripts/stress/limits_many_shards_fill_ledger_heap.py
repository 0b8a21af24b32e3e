"""A ledger with one campaign and 24 orders must fit the manual's heap, however many shards it has.

The manual allows 64 shards and a heap of 2 GB, and this has an eighth of both. An idle shard commits ten entries a
second, so hours are saved by renaming the orders again and again, since each such edit is an entry in every shard. The
control has one shard.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, one_region
from lib.limits_common import bids_on, deaths, restart, write_all

SHARDS = 1 if CONTROL else 8
HEAP = "-Xmx256m -XX:SoftMaxHeapSize=256m"  # on few processors, the cluster gives its bidder a higher soft limit
ENTRIES, AT_ONCE, ORDERS = 110_000, 5000, 24


def check() -> str:
    with one_region("--ledgers", "1", "--shards", str(SHARDS), java=HEAP) as cluster:
        cluster.create([campaign("shop")])
        (ledger,), made, began = cluster.ledgers, 0, time.monotonic()
        while made < ENTRIES and ledger.process.is_running():
            names = range(made, made + AT_ONCE)
            writes = [(f"/v1/orders/o{n % ORDERS}", {"advertiser": "other", "name": f"{n}"}) for n in names]
            answers = write_all(cluster, "PUT", writes, ORDERS)
            made += answers["200"] + answers["201"]
            print(f"{made} edits after {time.monotonic() - began:.0f} s", flush=True)
            require(time.monotonic() - began < 800, f"set-up: only {made} edits were made")
        if not ledger.process.is_running():
            again = "it started again" if restart(cluster, ledger, HEAP, 60) else "its next start failed too"
            require(
                False,
                (
                    f"a ledger node with {SHARDS} shards and next to no data ended after about {made} log entries in"
                    f" each; {again}, with {deaths(cluster, ledger)} OutOfMemoryErrors in all"
                ),
            )
        require(eventually(lambda: bids_on(cluster, "shop"), 20), "the fleet no longer bids")
        return f"a ledger node with {SHARDS} shards took {made} edits, and the fleet goes on bidding"


run(check)
