"""What the finds in the core of money share: a small fleet, a midnight that is near, and calls to one chosen ledger
node.
"""

import json
import os
import re
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from datetime import UTC, datetime

from lib.check import Json, eventually, require
from lib.client import JSON, Call
from lib.cluster import Cluster, Node, local_cluster
from lib.fixtures import banner, campaign
from lib.money import environment, faketime, one_bid, shift_to_midnight_in
from lib.orders import buy
from lib.small_cluster import SMALL_JVM

CONTROL = "--control" in sys.argv
DAY_S = 86_400
MARKUP = '<a href="${TAMBERLANE_CLICK_URL}" id="${TAMBERLANE_CLICK_ID}">Buy</a>'


@contextmanager
def fleet(*options: str, regions: int = 1, bidders: int = 1, rtt: str = "0", window_s: int = 6) -> Iterator[Cluster]:
    os.environ["TAMBERLANE_JAVA_OPTS"] = SMALL_JVM
    with local_cluster(regions, bidders, rtt, window_s, ["--bidder-threads", "1", *options]) as cluster:
        yield cluster


@contextmanager
def midnight_in(seconds: int) -> Iterator[tuple[float, int]]:
    """Shifts the clocks of the nodes that start in the block. Gives this machine's time of their midnight, and the
    shift.
    """
    shift = shift_to_midnight_in(seconds)
    with environment(faketime(f"+{shift}")):
        yield -(-(int(time.time()) + shift) // 86_400) * 86_400 - shift, shift


def rows(cluster: Cluster, path: str) -> list[Json]:
    return [json.loads(line) for line in cluster.api("GET", path).body.splitlines() if line.strip()]


def tagged(name: str, **fields: object) -> Json:
    return campaign(name, creatives=[banner(markup=MARKUP, click_url="https://acme.example/sale")], **fields)


def served(cluster: Cluster, name: str) -> tuple[str, str]:
    """A new bid's click address and click id."""
    return re.search('href="(.*?)" id="(.*?)"', one_bid(cluster, cluster.bidders[0], name)["adm"]).groups()


def headers_for(cluster: Cluster, more: Mapping[str, str] = {}) -> dict[str, str]:
    return {"Authorization": f"Bearer {cluster.settings['admin_token']}", **JSON, **more}


def at(
    cluster: Cluster, node: Node, method: str, path: str, body: Json | None = None, headers: Mapping[str, str] = {}
) -> Call:
    data = b"" if body is None else json.dumps(body).encode()
    return cluster.client.call(method, node.admin_url + path, data, headers_for(cluster, headers))


def leader_and_followers(cluster: Cluster) -> list[Node]:
    name = eventually(lambda: cluster.api("GET", "/v1/ledger/members").json()["shards"][0].get("leader"), 30)
    require(name, "set-up: the ledger has no leader")
    return sorted(cluster.ledgers, key=lambda node: node.name != name)


def move_to(cluster: Cluster, shift: int) -> None:
    """Lets days pass: restarts the only ledger node under a clock that is so far ahead, and confirms that time."""
    (ledger,) = cluster.ledgers
    cluster.kill(ledger)
    with environment(faketime(f"{shift:+d}")):
        cluster.start(ledger)
    confirmed = eventually(lambda: cluster.cli("ledger", "confirm-time", must_succeed=False).returncode == 0, 30, 1)
    require(confirmed, "set-up: the time was not confirmed")


@contextmanager
def long_after_two_days(days: int) -> Iterator[Cluster]:
    """An advertiser with $0.02 a day spends $0.014 on 10 and on 11 January 2031. It is now so many days after the
    first.
    """
    shift = int(datetime(2031, 1, 10, 12, tzinfo=UTC).timestamp() - time.time())
    with environment(faketime(f"{shift:+d}")), fleet("--ledgers", "1", "--horizon", "10s") as cluster:
        cluster.api("PUT", "/v1/advertisers/acme", {"daily_budget": "0.02"})
        cluster.create([campaign("sale", time_zone="UTC")])
        for later in (1, 3):
            require(buy(cluster, "sale", 7, quiet_s=15) == 7, "set-up: the campaign did not bid")
            move_to(cluster, shift + later * DAY_S)
            time.sleep(2)
        path = "/v1/campaigns/sale/spend?day=2031-01-11"
        require(eventually(lambda: cluster.api("GET", path).json()["final"], 90, 1), "set-up: the days stayed open")
        move_to(cluster, shift + days * DAY_S)
        time.sleep(2)
        yield cluster
