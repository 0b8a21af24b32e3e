"""A sheet's campaign for `Acme`, or for `acme` with a character that can't be seen, must not escape acme's balance in
silence.

A refusal of the row passes, and so does a warning. With --control both rows say `acme`.
"""

import csv
import json
import time
from decimal import Decimal

from lib.admin import CONTROL, ask, one_region
from lib.check import require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import banner

BALANCE = Decimal("0.01")  # five wins


def spends(cluster: Cluster, name: str, advertiser: str) -> None:
    sheet = cluster.scratch / "plan.csv"
    with sheet.open("w", encoding="utf-8", newline="") as file:
        rows = csv.writer(file)
        rows.writerow(["id", "advertiser", "daily_budget", "bid_cpm", "pacing", "properties", "creatives"])
        ad = json.dumps([banner(categories=["IAB22"])])
        rows.writerow([name, "acme" if CONTROL else advertiser, "100", "2", "asap", f"{name}.example", ad])
    imported = cluster.cli("campaigns", "import", sheet, must_succeed=False)
    if imported.returncode or "advertiser" in imported.stdout + imported.stderr:
        return
    if cluster.api("GET", f"/v1/campaigns/{name}").json().get("warnings"):
        return
    charged, end = Decimal(0), time.monotonic() + 10
    while time.monotonic() < end and charged < 4 * BALANCE:
        for bid in ask(cluster, name):
            won = cluster.client.call("GET", bid.fields["burl"].replace("${AUCTION_PRICE}", "2.00"))
            require(won.status == 204, f"set-up: {won}")
            charged += bid.cost
        time.sleep(0.05)
    seen = cluster.api("GET", "/v1/advertisers/acme/spend").json()["total_charged"]
    require(
        charged <= BALANCE,
        f"taken with no warning, it was charged ${charged}; acme's balance of ${BALANCE} counts ${seen}",
    )


def check() -> str:
    with one_region(heap="512m") as cluster:
        cluster.api("PUT", "/v1/advertisers/acme", {"total_budget": str(BALANCE)})
        return run_parts(
            {
                "a zero-width space": lambda: spends(cluster, "shoes", "acme\u200b"),
                "a capital letter": lambda: spends(cluster, "hats", "Acme"),
            }
        )


run(check)
