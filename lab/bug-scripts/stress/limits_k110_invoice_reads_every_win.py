# Expected to fail: the report took
"""K110: the check of an invoice must end within the command's 60 s for a month of the job's 20,000 wins a second.

It times the manual's report with few wins and with 600,000 more, and takes the quickest of several tries.
A report that reads totals does not grow. The control leaves out `time_zone`, and so reads the books' totals.
"""

from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.stress import CONTROL, at, bill_all, many_bids, one_region

WINS, A_MONTH = 600_000, 20_000 * 86_400 * 30
NOISE_S = 0.05
REPORT = "/v1/spend?group_by=exchange,month" + ("" if CONTROL else "&time_zone=America/New_York")


def check() -> str:
    with one_region("--ledgers", "1", java="-Xmx1g") as cluster:
        cluster.create([campaign("shop")])
        Exchange(cluster).get_bid("shop")

        def seconds_with(more_wins: int) -> float:
            for _ in range(0, more_wins, 20_000):
                bill_all(cluster.bidders[0], many_bids(cluster, "shop", min(more_wins, 20_000)))
            calls = [at(cluster, cluster.ledgers[0], "GET", REPORT) for _ in range(15)]
            require(all(call.status == 200 for call in calls), f"set-up: {calls[-1]}")
            return min(call.answered - call.began for call in calls)

        few, many = seconds_with(1000), seconds_with(WINS)
        wins = cluster.spend("shop")["wins"]
        require(wins > WINS / 2, f"set-up: only {wins} wins are on record")
        figure = f"the report took {few:.3f} s with 1,000 wins, and {many:.3f} s with {wins:,}"
        hours = (many - few) / wins * A_MONTH / 3600
        require(many - few < NOISE_S, f"{figure}, so a month at 20,000 a second needs {hours:.0f} hours")
        return figure


run(check)
