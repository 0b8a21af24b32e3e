"""What the scripts that came from public bug reports share: one small region, an ad with a click's address, and a bill.
"""

import json
import os
import re
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from decimal import Decimal

from lib.auction import one_bid, one_region, visit
from lib.check import Json, eventually, require
from lib.client import Call
from lib.cluster import Cluster
from lib.fixtures import banner, campaign, request
from lib.small_cluster import SMALL_JVM

CONTROL = "--control" in sys.argv
CSV = {"Content-Type": "text/csv"}
TEXT = {"Content-Type": "text/plain"}
FALLBACK = "https://acme.example/home"
MARKUP = '<a href="${TAMBERLANE_CLICK_PREFIX}" id="${TAMBERLANE_CLICK_ID}">Buy</a>'


@contextmanager
def region(*exchanges: Json, options: Sequence[str] = ()) -> Iterator[Cluster]:
    os.environ["TAMBERLANE_JAVA_OPTS"] = SMALL_JVM
    with one_region(*exchanges, options=["--ledgers", "1", *options]) as cluster:
        yield cluster


def at_bidder(cluster: Cluster, path: str) -> str:
    return "/".join(cluster.bidders[0].bid_url.split("/")[:3]) + path


def tagged(name: str, **creative: object) -> Json:
    return campaign(name, creatives=[banner(**{"markup": MARKUP, "click_url": FALLBACK} | creative)])


def served(cluster: Cluster, name: str) -> tuple[str, str, str]:
    """A new bid's id, click prefix and click id."""
    bid = one_bid(cluster, request(name))
    prefix, click_id = re.search('href="(.*?)" id="(.*?)"', bid["adm"]).groups()
    return bid["id"], prefix, click_id


def convert(cluster: Cluster, name: str, *queries: str) -> tuple[list[Call], list[Decimal]]:
    """Reports conversions of one new bid. Returns the answers, and the values that were counted."""
    bid_id, _, click_id = served(cluster, name)

    def send(query: str) -> Call:
        url = at_bidder(cluster, f"/conversion/{click_id}?{query}")
        call = eventually(lambda: (each := cluster.client.call("GET", url)).status not in (0, 503) and each, 20)
        require(call, "set-up: a conversion got only 503")
        return call

    calls = list(map(send, queries))
    rows = map(json.loads, filter(bytes.strip, cluster.api("GET", f"/v1/events?campaign={name}").body.splitlines()))
    return calls, [
        Decimal(row["value"]) for row in rows if row.get("bid_id") == bid_id and row["event"] == "conversion"
    ]


def leads_to(cluster: Cluster, url: str) -> str:
    return visit(cluster, url).headers.get("location", "")


def won(cluster: Cluster, *prices: str) -> list[str]:
    """The ids of bids that were won at these CPMs."""
    cluster.create([campaign("billed", cpm="5")])
    bids = [one_bid(cluster, request("billed")) for _ in prices]
    for bid, price in zip(bids, prices):
        url = bid["burl"].replace("${AUCTION_PRICE}", price)
        require(eventually(lambda: visit(cluster, url).status == 204, 20), "set-up: a win was not acknowledged")
    return [bid["id"] for bid in bids]


def reconcile(cluster: Cluster, bill: bytes) -> str:
    """Empty if the bill agrees with the win log, and otherwise the end of what the command says."""
    (file := cluster.scratch / "bill.csv").write_bytes(bill)
    done = cluster.cli("spend", "reconcile", file, "--exchange", "default", must_succeed=False)
    return (
        " ".join(done.stderr.replace(str(file), "the bill").split())[-120:] or "no message" if done.returncode else ""
    )
