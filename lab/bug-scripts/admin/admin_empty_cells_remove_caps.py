"""Empty cells that the documents call "as if the column were absent" remove caps, seats, names and labels.

The control's file lacks those columns.
"""

import time

from lib.admin import CONTROL, await_bid, bids_of, one_region
from lib.admin_tools import stored
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

FIELDS = {
    "frequency_caps": [{"impressions": 1, "per": "24h"}],
    "seats": {"default": "77"},
    "name": "Spring sale",
    "labels": ["spring"],
    "unknown_users": "bid",
}


def check() -> str:
    with one_region("--profiles") as cluster:
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme"})
        cluster.create([campaign("sale", "100") | FIELDS, campaign("member", order="spring")])
        Exchange(cluster).deliver(await_bid(cluster, "sale", user="a-user").notice())
        time.sleep(2.5)
        require(not bids_of(cluster, "sale", user="a-user"), "set-up: the cap does not hold")

        def send(header: str, row: str, empty: list[str]) -> int:
            empty = [] if CONTROL else empty
            file = cluster.scratch / "edit.csv"
            file.write_text(f"{','.join([header, *empty])}\n{row}{',' * len(empty)}\n")
            done = cluster.cli("campaigns", "import", file, must_succeed=False)
            print(done.stdout, done.stderr)
            return done.returncode

        status = send("id,daily_budget", "sale,90", list(FIELDS))
        pause = send("id,status", "member,paused", ["order"])
        time.sleep(2)
        lost = [field for field, value in FIELDS.items() if stored(cluster, "sale").get(field) != value]
        bids = bids_of(cluster, "sale", user="a-user")
        require(
            not lost and not bids,
            f"the import exited {status} and removed {lost}; the capped user got {len(bids)} bids in 20 requests; "
            f"a pause with an empty order cell exited {pause}",
        )
        return "the import removed nothing"


run(check)
