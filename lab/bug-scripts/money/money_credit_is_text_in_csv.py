"""The spend report in CSV has its amounts as numbers, which sum to the win log's (M2, M35).

A win without a price is charged $0.002. Its price, $0.0005, waits at a cut-off bidder until the day is final, so the
next day is credited $0.0015. `--control` delivers the price at once. Needs libfaketime.
"""

import csv
import re
import time
from decimal import Decimal

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.money import (
    CONTROL,
    await_empty_spool,
    deliver,
    environment,
    faketime,
    notify,
    one_bid,
    shift_to_midnight_in,
)


def column(cluster: Cluster, path: str) -> list[str]:
    text = cluster.api("GET", path).body.decode("utf-8-sig")
    return [row["charged"] for row in csv.DictReader(text.splitlines())]


def spreadsheet_sum(cells: list[str]) -> Decimal:
    """As SUM does, it passes over text."""
    return sum((Decimal(cell) for cell in cells if re.fullmatch(r"-?[\d.]+", cell)), Decimal(0))


def check() -> str:
    shift = shift_to_midnight_in(50)
    midnight = -(-(int(time.time()) + shift) // 86_400) * 86_400 - shift
    options = ["--ledgers", "1", "--bidder-threads", "1", "--horizon", "30s"]
    with (
        environment(faketime(f"+{shift}")),
        local_cluster(regions=1, bidders=2, rtt="0", window_s=6, options=options) as cluster,
    ):
        near, far = cluster.bidders
        cluster.create([campaign("credit", "100", time_zone="UTC")])
        bid, day = one_bid(cluster, near, "credit"), cluster.spend("credit")["day"]
        require(time.time() < midnight, "setup: too slow")
        deliver(cluster, near, bid, "")
        if not CONTROL:
            cluster.cli("cluster", "cut", far.name, ",".join(each.name for each in cluster.nodes if each != far))
        require(notify(cluster, far, bid, "0.50") == (204 if CONTROL else 503), "setup: the price was not taken")
        path = f"/v1/campaigns/credit/spend?day={day}"
        require(eventually(lambda: cluster.api("GET", path).json()["final"], 150, 1), "setup: the day stayed open")
        cluster.heal()
        await_empty_spool(far)
        today = cluster.spend("credit")["day"]
        wins = column(cluster, "/v1/wins?format=csv")
        days = column(cluster, f"/v1/spend?format=csv&group_by=advertiser&from={day}&to={today}")
        figure = f"`charged` is {days} in the spend report and {wins} in the win log"
        require(spreadsheet_sum(days) == spreadsheet_sum(wins) == Decimal("0.0005"), figure)
        return figure


run(check)
