#!/usr/bin/env python3
"""R34: a win in another currency costs no more than its bill times the rate, rounded up to a nano-dollar.

200 bids in euros win at prices below the bid. With --control they win at the bid.
"""

import tempfile
from decimal import ROUND_CEILING, ROUND_DOWN, Decimal
from dataclasses import replace

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from record_common import CONTROL

RATE, NANO, MICRO = Decimal("1.0837"), Decimal("1e-9"), Decimal("1e-6")
CPMS = ["2.00", "3.33", "6.50", "0.75"]


def check() -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
        print("- {name: euro, currency: EUR}", file=file, flush=True)
        with local_cluster(regions=1, rtt="0", options=["--ledgers", "1", "--exchanges", file.name]) as cluster:
            cluster.api("PUT", "/v1/rates", {"rates": {"EUR": str(RATE)}})
            names = [f"sale-{number}" for number in range(len(CPMS))]
            cluster.create([campaign(name, cpm=cpm) for name, cpm in zip(names, CPMS)])
            (entry,) = (node for node in cluster.settings["nodes"] if node["role"] == "bidder")
            exchange, bidder = Exchange(cluster), replace(cluster.bidders[0], bid_url=entry["bid_urls"]["euro"])
            bids = [exchange.get_bid(name, bidder) for name in names * 50]
            prices = {
                bid.id: bid.cpm if CONTROL else (bid.cpm * (100 + number) / 307).quantize(MICRO, ROUND_DOWN)
                for number, bid in enumerate(bids)
            }
            in_parallel(lambda bid: exchange.deliver(bid.notice(f"{prices[bid.id]:f}")), bids, 16)
            wins = [win for name in names for win in cluster.wins(name)]
            require(len(wins) == len(bids), "setup: not every win is listed")
            over = [
                win["charged"] - (prices[win["bid_id"]] / 1000 * RATE).quantize(NANO, ROUND_CEILING) for win in wins
            ]
            figure = f"{sum(each > 0 for each in over)} of {len(wins)} wins cost more than their bill rounded up"
            require(max(over) <= 0, f"{figure}, by up to ${max(over):f}")
            return figure


run(check)
