"""A node with a slow disk must not take a shard back from a healthy leader, and leave it with none (L3, R5, R6).

Four regions. The syncs of both nodes of the home region take 0.3 s, and the shard moves to a healthy node elsewhere.
From then on a budget is cut again and again, and a bidder is asked for bids. With --control the two disks recover
once the shard has left them.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.slow_syncs import preload_slow_syncs

SYNC_S, WATCH_S = 0.3, 75


def longest_gap(succeeds) -> float:
    longest, began = 0.0, time.monotonic()
    last = began
    while time.monotonic() - began < WATCH_S:
        if succeeds():
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        time.sleep(0.1)
    return max(longest, time.monotonic() - last)


def check() -> str:
    with tempfile.TemporaryDirectory() as folder:
        slow_down = preload_slow_syncs(Path(folder), SYNC_S)
        with rig("-Xmx400m -XX:TieredStopAtLevel=1") as made:
            cluster, exchange = made.cluster, Exchange(made.cluster)
            cluster.create([campaign("sale"), campaign("cut"), campaign("paused")])
            home = [node for node in cluster.ledgers if node.region == cluster.regions[0]]
            away = made.others(*home)
            (bidder,) = cluster.bidders_in(away[0].region)
            exchange.get_bid("sale", bidder)
            require(eventually(lambda: made.leader() in home, 100, 1), "set-up: the home region does not lead")
            for node in home:
                slow_down(node)
            names = [node.name for node in away]
            require(eventually(lambda: made.view(away[0]).get("leader") in names, 60), "the shard never left")
            for node in home if CONTROL else []:
                Path(folder, str(node.process.pid)).unlink()
            time.sleep(3)

            term, budgets = made.view(away[0])["term"], iter(range(999_999, 0, -1))

            def cuts() -> bool:
                return made.call(away[0], "PATCH", "/v1/campaigns/cut", {"daily_budget": next(budgets)}).status == 200

            def pause_in_the_election() -> str:
                """Also says how long after the pause was sent its campaign last bid."""
                if not eventually(lambda: made.view(away[0])["term"] > term, WATCH_S, 0.05):
                    return "no pause was sent"
                sent = last_bid = time.monotonic()
                call = pool.submit(made.call, away[0], "PATCH", "/v1/campaigns/paused", {"status": "paused"})
                while time.monotonic() - sent < 12:
                    asked = time.monotonic()
                    last_bid = asked if exchange.ask(bidder, "paused").bids else last_bid
                    time.sleep(0.05)
                took = call.result().answered - call.result().sent
                return f"a pause got {call.result().status} in {took:.1f} s and bid for {last_bid - sent:.1f} s"

            exchange.get_bid("paused", bidder)
            with ThreadPoolExecutor() as pool:
                pause = pool.submit(pause_in_the_election)
                no_cut, no_bid = pool.map(longest_gap, [cuts, lambda: exchange.ask(bidder, "sale").bids])
            figure = (
                f"under a healthy leader the term went from {term} to {made.view(away[0])['term']};"
                f" no cut was confirmed for {no_cut:.1f} s, and no bid was made for {no_bid:.1f} s; {pause.result()}"
            )
            require(no_cut < 3 and no_bid < 1, figure)
            return figure


run(check)
