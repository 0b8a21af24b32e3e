"""A stream of edits to some campaigns does not stop the bidding for the others (L2, L4, L5, L6, A8).

Regions are 150 ms apart, and the one with two ledger nodes is lost. Thirty budget raises a second go to other
campaigns than the watched one, and a remaining region's broker is killed, up to three times. Its bidder must move
to another broker within 2 s, and no region may pass over the watched campaign for 0.25 s otherwise. With --control
there are no edits.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Auction, Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at, named

EDITED = [f"edited-{number}" for number in range(20)]
EDITS_A_SECOND = 30
PHASE_S, ROUNDS = 10, 3


def longest_gap(auctions: list[Auction]) -> float:
    """Of prompt no-bids in a row. Slow answers end a run, so a stalled machine shows none."""
    longest, start, last = 0.0, None, 0.0
    for auction in sorted(auctions, key=lambda each: each.call.began):
        call = auction.call
        if auction.bids:
            start = None
        elif call.status == 204 and call.answered - call.began < 0.04:
            start = call.began if start is None or call.began - last > 0.2 else start
            longest, last = max(longest, call.began - start), call.began
    return longest


def check() -> str:
    with local_cluster(rtt="150") as cluster:
        cluster.create([campaign(name) for name in ["watched", *EDITED]])
        exchange, (lost, *left) = Exchange(cluster), cluster.regions
        exchange.warm_up("watched")
        takers, done, pool = (
            [node for node in cluster.ledgers if node.region != lost],
            threading.Event(),
            ThreadPoolExecutor(32),
        )

        sent = []

        def edit() -> None:
            for number in itertools.count():
                if done.wait(1 / EDITS_A_SECOND) or number > 9000:
                    return
                path = f"/v1/campaigns/{EDITED[number % len(EDITED)]}"
                sent.append(
                    pool.submit(
                        admin_at,
                        cluster,
                        takers[number % len(takers)],
                        "PATCH",
                        path,
                        {"daily_budget": 1_000_001 + number},
                    )
                )

        def watch(title: str) -> dict[str, float]:
            first = len(exchange.auctions)
            time.sleep(PHASE_S)
            auctions = exchange.auctions[first:]
            gaps = {
                region: round(longest_gap([a for a in auctions if a.bidder.region == region]), 2) for region in left
            }
            share = {
                region: round(sum(bool(a.bids) for a in its) / len(its), 2)
                for region in left
                if (its := [a for a in auctions if a.bidder.region == region])
            }
            print(f"{title}: longest gaps {gaps}, share of requests with a bid {share}", flush=True)
            return gaps

        with exchange.traffic(["watched"], 150, regions=left, threads=6):
            time.sleep(5)
            if not CONTROL:
                threading.Thread(target=edit, daemon=True).start()
            cluster.partition(lost)
            time.sleep(6)
            steady = watch(f"{lost} lost")
            for _ in range(ROUNDS):
                cluster.kill(broker := named(cluster, f"{left[-1]}-broker-1"))
                moved = watch(f"{left[-1]}'s broker killed")
                if moved[left[-1]] > 2:
                    break
                cluster.cli("cluster", "start", broker.name)
                cluster.read_nodes()
                time.sleep(10)
            done.set()
        print(f"{sum(edit.result().status == 200 for edit in sent)} of {len(sent)} edits got 200", flush=True)
        require(
            moved[left[-1]] <= 2,
            f"{left[-1]} made no bid for {moved[left[-1]]} s after its broker died, with two other brokers bidding",
        )
        require(
            max(steady.values()) < 0.25,
            f"with {lost} lost, the others passed over an unedited campaign for up to {max(steady.values())} s",
        )
        return f"the longest gaps were {max(steady.values())} s, and {moved[left[-1]]} s after the broker died"


run(check)
