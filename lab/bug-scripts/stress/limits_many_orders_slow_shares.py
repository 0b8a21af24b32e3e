# Expected to fail: idle orders, a new budget paused its campaign for
"""A new budget may pause a group's members for about a second, however many other orders the ledger has.

The ledger has 8 shards and 60,000 orders with budgets and no campaigns, of the 200,000 that docs/orders.md allows.
Five advertisers whose campaigns are bidding are then given ample budgets. The control's orders have no budgets.
"""

import statistics
import time

from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.stress import CONTROL, one_region
from lib.limits_common import longest_gap, watching, write_all

ORDERS, TRIES = 60_000, 5
LIMIT_S = 1.5
BUDGETS = {} if CONTROL else {"daily_budget": "100", "total_budget": "10000"}


def check() -> str:
    with one_region("--ledgers", "1", "--shards", "8", java="-Xmx4g") as cluster:
        names = [f"shop{n}" for n in range(TRIES)]
        cluster.create([campaign(name, "100", advertiser=name) for name in names])
        orders = [(f"/v1/orders/o{n}", {"advertiser": f"a{n // 10}"} | BUDGETS) for n in range(ORDERS)]
        answers = write_all(cluster, "PUT", orders, 96)
        require(answers["201"] > 0.99 * ORDERS, f"set-up: the orders got {answers}")
        time.sleep(15)
        before = cluster.ledgers[0].process.cpu_seconds()
        time.sleep(5)
        cores = (cluster.ledgers[0].process.cpu_seconds() - before) / 5
        exchange, pauses = Exchange(cluster), []
        for name in names:
            exchange.get_bid(name)
            with watching(cluster, name) as seen:
                time.sleep(0.3)
                cluster.api("PUT", f"/v1/advertisers/{name}", {"total_budget": "20000"})
                time.sleep(1.7)
                exchange.get_bid(name, seconds=120)
                time.sleep(0.3)
            pauses.append(longest_gap(seen))
        figure = (
            f"beside {ORDERS} idle orders, a new budget paused its campaign for "
            f"{', '.join(f'{pause:.1f}' for pause in pauses)} s, and the idle ledger node used {cores:.1f} processors"
        )
        require(statistics.median(pauses) < LIMIT_S, figure)
        return figure


run(check)
