"""A right bill whose costs a program worked out as CPM / 1000 in floating point must agree with the win log.

The refusal is the fault, so none passes. With --control the costs have nine decimals.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, reconcile, region, won

PRICES = ("1.50", "2.10", "0.07")


def check() -> str:
    with region() as cluster:
        costs = [f"{cost:.9f}" if CONTROL else repr(cost) for cost in (float(price) / 1000 for price in PRICES)]
        rows = [f"{bid},{cost}\n" for bid, cost in zip(won(cluster, *PRICES), costs)]
        said = reconcile(cluster, "".join(["bid_id,cost\n", *rows]).encode())
        require(not said, f"with costs of {', '.join(costs)}: {said}")
        wrong = rows[0].split(",")[0] + ",0.001500001\n"
        require(
            reconcile(cluster, "".join(["bid_id,cost\n", wrong, *rows[1:]]).encode()),
            "a nano-dollar too much went unseen",
        )
        return "the bill agrees"


run(check)
