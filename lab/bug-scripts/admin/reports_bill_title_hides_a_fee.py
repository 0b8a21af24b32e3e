# Expected to fail: these went unseen above the header
"""A fee or another currency that a bill states above its header must keep it from agreeing with the win log.

With --control the same lines stand under the table.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, reconcile, region, won

LINES = ("Service fee: 500", "Currency,EUR")


def check() -> str:
    with region() as cluster:
        table = "bid_id,site,cost\r\n" + "".join(f"{bid},news.example,0.002\r\n" for bid in won(cluster, "2", "2"))
        require(not reconcile(cluster, table.encode()), "the plain bill was refused")
        bills = {line: f"{table}\r\n{line}\r\n" if CONTROL else f"{line}\r\n{table}" for line in LINES}
        unseen = [line for line, bill in bills.items() if not reconcile(cluster, bill.encode())]
        require(not unseen, f"these went unseen above the header: {unseen}")
        return "both bills were refused"


run(check)
