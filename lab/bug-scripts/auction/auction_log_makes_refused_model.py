"""P51: the auction log writes properties that a model takes for one key, or refuses, so one request spoils the model
made from the log.

Each part makes a row for each logged property, as the page's query does. With --control only the plain requests are
sent.
"""

from lib.auction import CONTROL, auction_log, one_bid, one_region
from lib.check import Json, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign, request

CASES = {
    "store page": (
        "app",
        "bundle",
        "com.Example.Game",
        "https://play.google.com/store/apps/details?id=com.Example.Game",
    ),
    "www twice": ("site", "domain", "www.news.example", "www.www.news.example"),
    "long name": ("site", "domain", "news.example", "x" * 300 + ".example"),
}


def imports(cluster: Cluster, lines: list[Json], name: str) -> None:
    properties = {line.get("property") for line in lines if line["event"] == "bid" and line["request_id"] == name} - {
        None
    }
    file = cluster.scratch / "shade.csv"
    file.write_text("property,factor\n" + "".join(f"{each},0.5\n" for each in sorted(properties)))
    result = cluster.cli("models", "import", "shade", file, must_succeed=False)
    require(result.returncode == 0, f"{[each[:20] for each in sorted(properties)]}: {result.stderr.strip()[-70:]}")


def check() -> str:
    with one_region(options=["--auction-log"]) as cluster:
        cluster.create([campaign("sale", targeting={})])
        for name, (kind, key, plain, odd) in CASES.items():
            for value in [plain] if CONTROL else [plain, odd]:
                one_bid(cluster, request("sale", id=name, site=None) | {kind: {key: value}})
        lines = auction_log(cluster)
        return run_parts({name: lambda name=name: imports(cluster, lines, name) for name in CASES})


run(check)
