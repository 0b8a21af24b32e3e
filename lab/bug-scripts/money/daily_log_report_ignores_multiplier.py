"""The manual's report of spend by site, from the auction log, leaves out each win's multiplier.

It runs the SQL of docs/auction-log.md as written, so it needs `duckdb` on the PATH. In the control no imp has a `qty`.
"""

import json
import re
import shutil
from decimal import Decimal
from pathlib import Path

from lib.agency import CONTROL, one_region
from lib.check import command, eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign, request


def check() -> str:
    require(shutil.which("duckdb"), "set-up: needs duckdb on the PATH")
    views, report, *_ = re.findall(r"```sql\n(.*?)```", Path("docs/auction-log.md").read_text(), re.S)
    with one_region("--auction-log") as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("screens", cpm="10")])
        exchange = Exchange(cluster)
        imp = {} if CONTROL else {"qty": {"multiplier": 40}}
        for _ in range(10):
            bids = eventually(lambda: exchange.ask(bidder, "screens", request("screens", imp)).bids, 30)
            require(bids, "set-up: no bid")
            exchange.deliver(bids[0].notice().replace("${AUCTION_MULTIPLIER}", "40"))
        charged = cluster.spend("screens")["charged"]
        log = Path(next(node["auction_log_dir"] for node in cluster.settings["nodes"] if node["role"] == "bidder"))
        cluster.cli("cluster", "stop", bidder.name)
        sql = f"SET VARIABLE log = '{log.parent}';\n{views}{report}"
        (row,) = json.loads(command("duckdb", "-json", "-c", sql).stdout, parse_float=Decimal)
        seen = f"the report has ${row['spend']} for {row['wins']} wins, and the ledger charged ${charged}"
        require(Decimal(row["spend"]) == charged, seen)
        return seen


run(check)
