#!/usr/bin/env python3
"""E47, E54: a rate can't move by more than 10% without force, also by way of a table that lacked its currency.

The yen is at 0.0067 dollars. The next table lacks it, and the one after has it inverted, at 149. A bid in yen then
wins. With --control the table between keeps the yen.
"""

import json
import tempfile
import time
from decimal import Decimal

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, ask, one_bid
from money_orders_common import ONE_LEDGER, bill

SOUND = {"EUR": "1.08", "JPY": "0.0067"}


def check() -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as exchanges:
        print(json.dumps([{"name": "tokyo", "currency": "JPY"}]), file=exchanges, flush=True)
        with local_cluster(regions=1, rtt="0", options=[*ONE_LEDGER, "--exchanges", exchanges.name]) as cluster:
            (bidder,) = cluster.bidders
            cluster.create([campaign("sale")])
            cluster.api("PUT", "/v1/rates", {"rates": SOUND})
            one_bid(cluster, bidder, "sale", exchange="tokyo", cur=["JPY"])
            tables = SOUND if CONTROL else {"EUR": "1.08"}, SOUND | {"JPY": "149"}
            answers = [cluster.admin("PUT", "/v1/rates", {"rates": table}).status for table in tables]
            if 400 <= answers[1] < 500:
                return f"the tables got {answers}"
            time.sleep(3)
            bill(cluster, eventually(lambda: ask(cluster, bidder, request("sale", cur=["JPY"]), "tokyo"), 10))
            wins = [
                f"a win billed at {win['exchange_cost']} yen, or $"
                f"{Decimal(win['exchange_cost']) * Decimal('0.0067'):.9f}, "
                f"was charged ${win['charged']}"
                for win in cluster.wins("sale")
            ]
            require(
                False, f"without force the tables got {answers}, so the yen went from 0.0067 to 149; {''.join(wins)}"
            )


run(check)
