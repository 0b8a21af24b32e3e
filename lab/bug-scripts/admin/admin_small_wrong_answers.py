"""A10, A22, A25, M34, M36: six small faults of the admin API. With --control each trigger is left out."""

import unicodedata
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid


def reordered_repeat(cluster: Cluster) -> None:
    """A10: a repeat under the same key, with its fields in another order, does not undo a pause."""
    key, path = {"Idempotency-Key": "resume-1"}, "/v1/campaigns/keyed"
    body = {"status": "active", "daily_budget": "70"}
    cluster.api("PATCH", path, body, key)
    cluster.api("PATCH", path, {"status": "paused"})
    cluster.admin("PATCH", path, body if CONTROL else dict(reversed(body.items())), key)
    require(cluster.api("GET", path).json()["status"] == "paused", "the repeat undid a pause")


def empty_advertiser(cluster: Cluster) -> None:
    """M34: a script's unset variable does not put every advertiser in one's report."""
    result = cluster.cli("spend", "--format", "csv", "--advertiser", "acme" if CONTROL else "", must_succeed=False)
    require("rival" not in result.stdout, "the report has every advertiser")


def decomposed_advertiser(cluster: Cluster) -> None:
    """M34: the name under which a campaign was written finds it."""
    name = unicodedata.normalize("NFC" if CONTROL else "NFD", "Café Noir")
    cluster.create([campaign("coffee", advertiser=name)])
    query = "".join(f"%{byte:02x}" for byte in name.encode())
    require("coffee" in cluster.api("GET", f"/v1/spend?advertiser={query}").text, "its report is empty")


def reversed_range(cluster: Cluster) -> None:
    """M36: swapped dates are refused, as in the spend report."""
    deliver(cluster, cluster.bidders[0], one_bid(cluster, cluster.bidders[0], "sale"), "1")
    first, last = ("2020-01-01", "2099-01-01") if CONTROL else ("2099-01-01", "2020-01-01")
    call = cluster.admin("GET", f"/v1/wins?from={first}&to={last}")
    require(call.status == 400 or call.body, "the win log is an empty 200")


def search_by_id(cluster: Cluster) -> None:
    """A22: a whole id finds and totals only that campaign."""
    cluster.create([campaign("case-a"), campaign("Case-B" if CONTROL else "Case-A")])
    found = cluster.api("GET", "/v1/campaign-search?q=case-a").json()["found"]
    require(found == 1, f"it found and totalled {found} campaigns")


def funnel_case(cluster: Cluster) -> None:
    """A25, X32: case matters in segment ids, so a block of `a` does not stop a campaign that targets `A`."""
    cluster.create([campaign("cased", targeting={"segments": ["A"], "blocked_segments": ["b" if CONTROL else "a"]})])
    body = request("any", user={"data": [{"segment": [{"id": "A"}]}]})
    require(eventually(lambda: ask(cluster, cluster.bidders[0], body), 20), "setup: it did not bid")
    codes = [problem["code"] for problem in cluster.api("GET", "/v1/campaigns/cased/funnel").json()["problems"]]
    require("all_blocked" not in codes, "the funnel says all_blocked while it bids")


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("sale"), campaign("keyed"), campaign("other", advertiser="rival")])
        parts = reordered_repeat, empty_advertiser, decomposed_advertiser, reversed_range, search_by_id, funnel_case
        return run_parts({part.__name__: partial(part, cluster) for part in parts})


run(check)
