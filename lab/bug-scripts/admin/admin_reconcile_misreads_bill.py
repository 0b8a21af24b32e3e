"""`spend reconcile` reports differences in a right bill that has a total row, or a byte order mark in its middle.

A refusal that lists no difference passes. In the control the bills have neither.
"""

from lib.admin import CONTROL, await_bid, one_region
from lib.check import require, run
from lib.exchange import Exchange, total
from lib.fixtures import campaign


def check() -> str:
    with one_region() as cluster:
        cluster.create([campaign("sale")])
        bids = [await_bid(cluster, "sale") for _ in range(4)]
        for bid in bids:
            Exchange(cluster).deliver(bid.notice())
        rows = ["bid_id,cost", *(f"{bid.id},{bid.cost}" for bid in bids)]
        bills = {
            "a total row": [*rows, f"Total,{total(bids)}"],
            "two joined files": ["\ufeff" + rows[0], *rows[1:3], "\ufeff" + rows[3], rows[4]],
            "a title row": ["Invoice 2027-01", "", *rows],
            "two marks at the start": ["\ufeff\ufeff" + rows[0], *rows[1:]],
        }
        wrong = []
        for name, lines in bills.items():
            file = cluster.scratch / "bill.csv"
            file.write_text("\r\n".join(rows if CONTROL else lines) + "\r\n", encoding="utf-8")
            done = cluster.cli("spend", "reconcile", file, "--exchange", "default", must_succeed=False)
            print(f"{name}: exit {done.returncode}\n{done.stdout!a}\n{done.stderr}")
            require(done.returncode == 0 or not CONTROL, f"a plain bill exits {done.returncode}")
            if differences := done.stdout.splitlines()[1:]:
                wrong.append(f"{name} gives {differences!a} ({done.stderr.splitlines()[0]})")
        require(not wrong, "; ".join(wrong))
        return "no right bill shows a difference"


run(check)
