#!/usr/bin/env python3
"""An `even` campaign keeps to its plan when its exchange sends final losses late in the window (M40, M41, M44).

Matches are plenty, and one bid in 50 wins, with a prompt notice. The others get a final loss after 50 s of a 60 s
window. With --control they get no notice, which holds their money for longer still.
"""

import json
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from lib.check import require, run
from lib.client import JSON, path_and_query
from lib.exchange import bids_in
from lib.fixtures import campaign, request, seconds_left_today
from ops_fleet import CONTROL, fleet_folder

BUDGET, CPM, BIDS_PER_WIN, LOSS_DELAY_S = 100, "4.00", 50, 50
MEASURED_FROM_S, RUN_S = 200, 500
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(10)]


def check() -> str:
    with fleet_folder() as fleet, ThreadPoolExecutor(16) as pool:
        fleet.found(ledgers=1, win_window="60s")
        fleet.create(campaign("warm"))
        fleet.bids("warm", 20)
        fleet.create(campaign("shoes", str(BUDGET), CPM, pacing="even"))
        url = f"{fleet.bidders[0].bid_address}/bid/final-losses?key={fleet.key}"
        losses: deque[tuple[float, str]] = deque()
        began, count, spent = time.monotonic(), 0, Decimal(0)
        while (now := time.monotonic() - began) < RUN_S:
            body = json.dumps(request("shoes") | {"imp": IMPS}).encode()
            for bid in bids_in(fleet.client.call("POST", url, body, JSON)):
                count += 1
                if count % BIDS_PER_WIN == 0:
                    pool.submit(fleet.notify, bid.notice())
                    spent += bid.cost if now >= MEASURED_FROM_S else 0
                elif not CONTROL:
                    loss = bid.fields["lurl"].replace("${AUCTION_LOSS}", "102").replace("${AUCTION_PRICE}", "")
                    losses.append((now + LOSS_DELAY_S, path_and_query(loss)))
            while losses and losses[0][0] <= now:
                pool.submit(fleet.notify, losses.popleft()[1])
            time.sleep(0.1)
        planned = BUDGET * (RUN_S - MEASURED_FROM_S) / seconds_left_today()
        share = float(spent) / planned
        figures = f"from {MEASURED_FROM_S} s to {RUN_S} s it spent ${spent}, {share:.0%} of its plan's ${planned:.3f}"
        require(share >= 0.5, figures)  # an early overshoot is given back at half speed
        return figures


run(check)
