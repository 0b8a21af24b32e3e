"""A conversion that says its value is in yen must not be counted as that many dollars. A refusal passes, as does
converting it.

With --control it says USD.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, convert, region, tagged


def check() -> str:
    with region() as cluster:
        cluster.api("PUT", "/v1/rates", {"rates": {"JPY": "0.0065"}})
        cluster.create([tagged("shop")])
        currency = "USD" if CONTROL else "JPY"
        (call,), values = convert(cluster, "shop", f"ref=1001&value=15000&currency={currency}")
        figures = f"an order of 15,000 {currency} got {call.status}, and counts as ${sum(values):,.2f}"
        require(values == [15000] if CONTROL else (call.status, values) in ((400, []), (204, [97.5])), figures)
        return figures


run(check)
