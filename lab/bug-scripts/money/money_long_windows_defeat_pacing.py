"""M53, M54, M41: wins that are still to come count as spent, in a long billing window too.

An `even` campaign has $100 for an hour. Every bid wins, and is billed 90 s later, which its `exp` of 120 s allows.
The fleet's win window is 10 s, so that is a long window. With --control the win window is 300 s, and covers the `exp`.
"""

import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver
from lib.orders import ONE_LEDGER, bill, charged

DELAY_S, RUN_S = 90, 110


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=300 if CONTROL else 10, options=ONE_LEDGER) as cluster:
        end = (datetime.now(UTC) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("paced", "100", "20.00", pacing="even", end_time=end)])
        (bidder,), waiting, count, shown = cluster.bidders, deque(), 0, 0
        began = time.monotonic()
        with ThreadPoolExecutor(16) as pool:
            while (now := time.monotonic() - began) < RUN_S:
                for bid in ask(cluster, bidder, request("paced", {"exp": 120})):
                    waiting.append((now + DELAY_S, bid))
                    count += 1
                while waiting and waiting[0][0] <= now:
                    pool.submit(deliver, cluster, bidder, waiting.popleft()[1], "20")
                if now >= shown + 10:
                    shown += 10
                    print(f"{shown} s: ${count * 0.02:.2f} won", flush=True)
                time.sleep(0.004)
        bill(cluster, [bid for _, bid in waiting])
        spent = charged(cluster, "paced")
        figure = f"{RUN_S} s into an hour's plan of $100, which had reached about $3, its bids had cost ${spent:.2f}"
        require(spent > 0, "setup: no bids")
        require(spent <= 10, figure)
        return figure


run(check)
