#!/usr/bin/env python3
"""An `even` campaign stays near its plan when its wins come after varied delays, in batches (M41).

Five like campaigns each have $50 for one hour, and every bid wins. Each notice is due after 20 to 200 s, inside the
window, and the exchange sends those that are due every 10 s. With --unbatched it sends each when it is due, for five
minutes. With --control every delay is 120 s.
"""

import heapq
import json
import math
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.client import JSON
from lib.exchange import bids_in
from lib.fixtures import campaign, request
from ops_fleet import CONTROL, fleet_folder

BUDGET, CPM, PLAN_S = 50, 10, 3600
BATCH_S, RUN_S = (0.001, 300) if "--unbatched" in sys.argv else (10, 180)
NAMES = [f"shoes-{number}" for number in range(5)]
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(10)]


def check() -> str:
    with fleet_folder() as fleet, ThreadPoolExecutor(16) as pool:
        fleet.found(ledgers=1)
        fleet.create(campaign("warm"))
        fleet.bids("warm", 20)
        end = (datetime.now(UTC) + timedelta(seconds=PLAN_S)).strftime("%Y-%m-%dT%H:%M:%SZ")
        fleet.create(*(campaign(name, str(BUDGET), str(CPM), pacing="even", end_time=end) for name in NAMES))
        url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
        waiting, count, began = [], 0, time.monotonic()
        while (now := time.monotonic() - began) < RUN_S:
            for name in NAMES:
                body = json.dumps(request(name) | {"imp": IMPS}).encode()
                for bid in bids_in(fleet.client.call("POST", url, body, JSON)):
                    count += 1
                    due = now + (120 if CONTROL else random.uniform(20, 200))
                    heapq.heappush(waiting, (math.ceil(due / BATCH_S) * BATCH_S, count, bid))
            while waiting and waiting[0][0] <= now:
                pool.submit(fleet.bill, [heapq.heappop(waiting)[2]])
            time.sleep(0.2)
        fleet.bill([bid for _, _, bid in waiting])
        pool.shutdown()
        ahead = sorted(100 * (float(fleet.spend(name)["charged"]) / BUDGET - RUN_S / PLAN_S) for name in NAMES)
        shown = f"after {RUN_S} s of an hour they were {', '.join(f'{each:.0f}%' for each in ahead)} of a budget ahead"
        require(statistics.median(ahead) <= 10, shown)
        return shown


run(check)
