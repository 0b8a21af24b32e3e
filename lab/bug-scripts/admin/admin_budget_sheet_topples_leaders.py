"""A small sheet of budgets with one cut in it is never applied, and deposes leader after leader.

Its other rows change nothing, and have an empty `total_budget`, as an export gives them. The control lacks that column.
"""

import time

from lib.admin import CONTROL, await_bid, bids_of, one_region, term
from lib.admin_tools import stored
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import banner, campaign

NAMES = [f"c{n:04}" for n in range(1500)]
AD = banner(markup=f"<div>{'Spring sale ' * 800}</div>")  # under 10 KB


def check() -> str:
    with one_region() as cluster:
        cluster.create(
            [campaign("bystander", advertiser="zenith"), *(campaign(n, "100", creatives=[AD]) for n in NAMES)]
        )
        await_bid(cluster, NAMES[0])
        await_bid(cluster, "bystander")
        heading, cell = ("", "") if CONTROL else (",total_budget", ",")
        rows = [f"{name},{0 if name == NAMES[0] else 100}{cell}" for name in NAMES]
        file = cluster.scratch / "budgets.csv"
        file.write_text("\n".join([f"id,daily_budget{heading}", *rows]) + "\n")
        exchange, before, began = Exchange(cluster), term(cluster), time.monotonic()
        with exchange.traffic(["bystander"], 20, threads=4):
            done = cluster.cli("campaigns", "import", file, seconds=100, must_succeed=False)
        took = time.monotonic() - began
        print(done.stdout, done.stderr)
        dead = [node.name for node in cluster.ledgers if not node.process.is_running()]
        require(not dead, f"a file of {file.stat().st_size} bytes ended {dead}")
        budget = stored(cluster, NAMES[0])["daily_budget"]
        time.sleep(2)
        line = (
            f"a file of {file.stat().st_size} bytes exited {done.returncode} after "
            f"{took:.0f} s and {term(cluster) - before} "
            f"new terms; the budget that it cuts to 0 is {budget}, and made "
            f"{len(bids_of(cluster, NAMES[0]))} bids in 20 "
            f"requests; meanwhile another advertiser got {len(exchange.bids('bystander'))} "
            f"bids in {len(exchange.auctions)}"
        )
        require(budget == "0.00", line)
        return line


run(check)
