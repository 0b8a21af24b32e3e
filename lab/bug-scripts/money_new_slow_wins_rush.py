#!/usr/bin/env python3
"""An `even` campaign that has mostly lost stays near its plan when it starts to win, with slow notices (M41).

For seven minutes one bid in 50 wins, with a prompt notice. Then every bid wins, and is notified after three minutes,
inside the window. With --control those notices are prompt too.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.client import JSON
from lib.exchange import Bid, bids_in
from lib.fixtures import campaign, request
from ops_fleet import CONTROL, fleet_folder

BUDGET, CPM, BIDS_PER_WIN, LOSING_S, DELAY_S = 100, "10.00", 50, 420, 180
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(10)]


def check() -> str:
    with fleet_folder() as fleet, ThreadPoolExecutor(16) as pool:
        fleet.found(ledgers=1)
        fleet.create(campaign("warm"))
        fleet.bids("warm", 20)
        fleet.create(campaign("shoes", str(BUDGET), CPM, pacing="even"))
        url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
        slow: list[Bid] = []
        began, count = time.monotonic(), 0
        while (now := time.monotonic() - began) < LOSING_S + DELAY_S:
            body = json.dumps(request("shoes") | {"imp": IMPS}).encode()
            for bid in bids_in(fleet.client.call("POST", url, body, JSON)):
                count += 1
                if now >= LOSING_S and not CONTROL:
                    slow.append(bid)
                elif now >= LOSING_S or count % BIDS_PER_WIN == 0:
                    pool.submit(fleet.notify, bid.notice())
            time.sleep(0.1)
        fleet.bill(slow)
        charged = fleet.spend("shoes")["charged"]
        figures = f"ten minutes cost ${charged} of ${BUDGET}, with 20 hours to run"
        require(charged <= 6, figures)  # the plan's 0.8%, and the 4% that docs/pacing.md allows
        return figures


run(check)
