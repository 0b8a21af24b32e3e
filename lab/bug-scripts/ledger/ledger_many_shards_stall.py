"""With many shards, every ledger node rejoins by itself soon after a brief partition.

The regions lose sight of each other for two seconds. With --control the ledger has one shard.
"""

import os
import time

from lib.ledger_rig import CONTROL, Rig, rig
from lib.check import eventually, in_parallel, require, run
from lib.cluster import Node
from lib.exchange import Exchange
from lib.fixtures import campaign

SHARDS = 1 if CONTROL else int(os.environ.get("SHARDS", 32))
ROUNDS = 8
LIMIT_S = 30


def shards_ready(cluster: Rig, node: Node) -> int:
    call = cluster.call(node, "GET", "/v1/ledger/members")
    return sum(shard["state"] == "ready" for shard in call.json()["shards"]) if call.status == 200 else 0


def bidding(exchange: Exchange, healed: float) -> str:
    bids = [bool(auction.bids) for auction in list(exchange.auctions) if auction.call.began > healed + 5]
    return f"{sum(bids)} of {len(bids)} requests got a bid from 5 s on"


def check() -> str:
    with rig(options=("--shards", str(SHARDS))) as cluster:
        ledgers = cluster.cluster.ledgers
        names = [f"c{n}" for n in range(2 * SHARDS)]
        cluster.cluster.create([campaign(name) for name in names])
        exchange = Exchange(cluster.cluster)
        times = []
        with exchange.traffic(names, 30, exchange.bill, threads=4):
            for _ in range(ROUNDS):
                time.sleep(5)
                cluster.cut(ledgers, ledgers)
                time.sleep(2)
                cluster.cluster.heal()
                healed = time.monotonic()
                if not eventually(lambda: all(map(cluster.is_ready, ledgers)), LIMIT_S, 0.3):
                    ready = in_parallel(lambda node: shards_ready(cluster, node), ledgers)
                    worst = ledgers[ready.index(min(ready))]
                    used = worst.process.cpu_seconds()
                    time.sleep(5)
                    cores = (worst.process.cpu_seconds() - used) / 5
                    require(
                        False,
                        (
                            f"{LIMIT_S} s after a partition healed, the nodes are ready for {ready} of {SHARDS} shards;"
                            f" {worst.name} uses {cores:.2f} cores; {bidding(exchange, healed)}"
                        ),
                    )
                times.append(time.monotonic() - healed)
                print(f"all nodes ready after {times[-1]:.1f} s; {bidding(exchange, healed)}", flush=True)
        return f"all nodes were ready within {max(times):.1f} s of each of {ROUNDS} partitions"


run(check)
