"""`ledger lead` and deploy/roll.py lose no win under load. The bids that each costs are printed, and not judged.

Every request should get a bid. They go to the bidders that pass /readyz/bids, as through a balancer.
--full has 13 nodes in two regions 150 ms apart, and ten times the load. With --generator, `tamberlane exchange` sends
those 20,000 requests a second straight to the bidders, which are then not rolled, and `tamberlane audit` is the judge.
"""

import random
import re
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from lib.check import TAMBERLANE, child, command, eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign

GENERATOR = "--generator" in sys.argv
FULL = GENERATOR or "--full" in sys.argv
RATE, SENDERS = (500 if FULL else 50), 16
GENERATED_S = 120


@contextmanager
def balanced_load(cluster):
    """Yields what counts the requests, and those that got no bid."""
    exchange, stop, ready = Exchange(cluster), threading.Event(), set()
    cluster.create([campaign("c")])
    exchange.warm_up("c")
    bidders, end = cluster.bidders, time.monotonic() + 900

    def check(bidder) -> None:
        while not stop.wait(0.2) and time.monotonic() < end:
            passes = cluster.client.call("GET", f"{bidder.url}/readyz/bids").status == 200
            (ready.add if passes else ready.discard)(bidder)

    def send() -> None:
        while not stop.wait(random.expovariate(RATE / SENDERS)) and time.monotonic() < end:
            for bid in exchange.ask(random.choice(list(ready) or bidders), "c").bids:
                if random.random() < 0.1:
                    exchange.bill(bid)

    def counts() -> Counter:
        return Counter("bid" if auction.bids else "none" for auction in list(exchange.auctions))

    with ThreadPoolExecutor(SENDERS + len(bidders)) as pool:
        tasks = [pool.submit(check, bidder) for bidder in bidders] + [pool.submit(send) for _ in range(SENDERS)]
        try:
            yield counts
        finally:
            stop.set()
    for task in tasks:
        task.result()
    exchange.audit("c")
    print(f"{len(exchange.wins())} wins are on record, each once")


@contextmanager
def generated_load(cluster):
    def counts() -> Counter:
        found = Counter()
        for bidder in cluster.bidders:
            metrics = cluster.client.call("GET", f"{bidder.url}/metrics").text
            for outcome, count in re.findall(
                r'^tamberlane_bidder_requests_total{.*outcome="(\w+)"} (.*)', metrics, re.M
            ):
                found["bid" if outcome == "bid" else "none"] += int(float(count))
        return found

    record = ["--record", cluster.scratch / "record"]
    load = ["--rate", "20000", "--duration", f"{GENERATED_S}s", "--bid-on-everything", "--dir", cluster.dir]
    with child(TAMBERLANE, "exchange", *record, *load) as generator:
        require(eventually(lambda: counts()["bid"] > 400_000, 180, 1), "the load did not begin")
        yield counts
        require(generator.poll() is None, "the load ended too soon")
        generator.wait(GENERATED_S + 60)
    print(cluster.cli("audit", *record, seconds=300).stdout)


def check() -> str:
    size = ["--shards", "2", "--ledgers", "5", "--brokers", "2"] if FULL else []
    with local_cluster(2, 2 if FULL else 1, "150" if FULL else "0", 300, size) as cluster:
        roles = ["ledger", "profiles", "broker"] + ([] if GENERATOR else ["bidder"])
        rolled = [node for node in cluster.nodes if node.role in roles]
        each = f"{TAMBERLANE} cluster $action {{name}} --dir {cluster.dir}"
        roll = ["deploy/roll.py", "--restart", f"sh -ec 'for action in stop start; do {each}; done'"]
        far = cluster.regions[-1]
        steps = {
            "nothing": lambda: time.sleep(5 if FULL else 1),
            "lead": lambda: cluster.cli("ledger", "lead", far, "--wait", "300", seconds=330),
            "lead back": lambda: cluster.cli("ledger", "lead", cluster.regions[0], "--wait", "300", seconds=330),
            "roll": lambda: print(command(*roll, *(node.url for node in rolled), seconds=800).stdout),
        }
        figures = []
        with (generated_load if GENERATOR else balanced_load)(cluster) as counts:
            for name, step in steps.items():
                before, began = counts(), time.monotonic()
                step()
                time.sleep(3)
                during = counts() - before
                figures.append(f"{name}: {during['none']} of {during.total()} in {time.monotonic() - began:.0f} s")
        cluster.read_nodes()
        require(not {node.process for node in rolled} & {node.process for node in cluster.nodes}, "one was passed over")

        cluster.kill(cluster.ledgers[0])
        refused = command(*roll, *(node.url for node in cluster.ledgers), must_succeed=False)
        require(refused.returncode == 1 and "Restarting" not in refused.stdout, "it rolled with a ledger node down")
    return "requests without a bid; " + "; ".join(figures)


run(check)
