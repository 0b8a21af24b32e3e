"""A right bill must agree with the win log though it has a line of text under its table, as ad platforms' reports do.

The refusal is the fault, so none passes. With --control the same lines stand above the header.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, reconcile, region, won

LINES = {
    "a copyright line": '"Copyright Example Exchange. All rights reserved."\r\n',
    "a note that a spreadsheet has padded": "Figures are final,,\r\n",
    "the report's dates": "Date Range:,2027/01/01 to 2027/01/31\r\n",
}


def check() -> str:
    with region() as cluster:
        table = "bid_id,site,cost\r\n" + "".join(f"{bid},news.example,0.002\r\n" for bid in won(cluster, "2", "2"))
        said = {
            name: reconcile(cluster, (line + table if CONTROL else table + "\r\n" + line).encode())
            for name, line in LINES.items()
        }
        require(not any(said.values()), "; ".join(f"with {name}: {text}" for name, text in said.items() if text))
        require(
            reconcile(cluster, f"{table}\r\nService fee,12.50\r\n".encode()), "a charge under the table went unseen"
        )
        return "all three bills agree"


run(check)
