"""One `spend --group-by advertiser` over 90 days runs every ledger node out of heap.

With --full there are 100,000 small campaigns, each of its own advertiser, and the nodes have the 2 GB of heap of
docs/sizing.md. By default there are 30,000 and 512 MB, to save time.
The ledger is founded 90 days ago under libfaketime, and then started with true clocks.
The control asks for the last 5 days.
"""

import os
from datetime import UTC, datetime, timedelta

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.stress import CONTROL, FULL, is_busy, keep_only_ledgers, leader, one_region, require_alive, store_all

ADVERTISERS, HEAP = (100_000, "2g") if FULL else (30_000, "512m")
DAYS = 90


def check() -> str:
    past = shifted_clock(-DAYS * 86_400)
    os.environ.update(past)
    with one_region(java=f"-Xmx{HEAP}") as cluster:
        for name in past:
            del os.environ[name]
        keep_only_ledgers(cluster)
        row = lambda n: campaign(f"c{n}", "50", advertiser=f"shop-{n}", time_zone="UTC")
        stored = store_all(cluster, leader(cluster), row, ADVERTISERS, 5_000)
        require(set(stored) == {200}, f"set-up: the import got {stored}")
        cluster.cli("cluster", "down")
        cluster.up()
        keep_only_ledgers(cluster)
        cluster.cli("ledger", "confirm-time")
        today = datetime.now(UTC).date()
        turned = lambda: all(cluster.spend(f"c{n}")["day"] == str(today) for n in range(0, ADVERTISERS, 4_999))
        require(eventually(turned, 90, 1), "set-up: the campaigns did not reach today")
        require_alive(cluster, "set-up")

        days = 5 if CONTROL else DAYS
        dates = "--from", str(today - timedelta(days - 1)), "--to", str(today)
        report = cluster.cli(
            "spend", *dates, "--group-by", "advertiser", "--format", "csv", seconds=300, must_succeed=False
        )
        lines = report.stdout.count("\n")
        figure = f"one report of {days} days exited {report.returncode} with {lines} lines"
        print(report.stderr[-600:])
        eventually(lambda: not any(map(is_busy, cluster.ledgers)), 240 if FULL else 90)  # a given-up report goes on
        require_alive(cluster, figure)
        return f"{figure}, and all ledger nodes live"


run(check)
