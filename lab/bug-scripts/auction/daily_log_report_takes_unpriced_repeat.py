"""N9: the manual's report of spend by site must keep a win's price when a later call of its address has none.

The exchange calls `burl` with the price, and the ad's own tracker then calls it with the macro unfilled. It runs the
SQL of docs/auction-log.md as written, so it needs `duckdb` on the PATH. With --control the tracker's call comes first.
"""

import json
import re
import shutil
import time
from decimal import Decimal
from pathlib import Path

from lib.agency import CONTROL, one_region
from lib.check import command, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

UNFILLED = "$%7BAUCTION_PRICE%7D"


def check() -> str:
    require(shutil.which("duckdb"), "set-up: needs duckdb on the PATH")
    views, report, *_ = re.findall(r"```sql\n(.*?)```", Path("docs/auction-log.md").read_text(), re.S)
    with one_region("--auction-log") as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("news", cpm="10")])
        exchange = Exchange(cluster)
        for _ in range(10):
            bid = exchange.get_bid("news")
            for price in (UNFILLED, "2") if CONTROL else ("2", UNFILLED):
                exchange.deliver(bid.notice(price))
                time.sleep(0.01)
        charged = cluster.spend("news")["charged"]
        log = Path(next(node["auction_log_dir"] for node in cluster.settings["nodes"] if node["role"] == "bidder"))
        cluster.cli("cluster", "stop", bidder.name)
        sql = f"SET VARIABLE log = '{log.parent}';\n{views}{report}"
        (row,) = json.loads(command("duckdb", "-json", "-c", sql).stdout, parse_float=Decimal)
        seen = f"the report has ${row['spend']} for {row['wins']} wins, and the ledger charged ${charged}"
        require(Decimal(row["spend"]) == charged, seen)
        return seen


run(check)
