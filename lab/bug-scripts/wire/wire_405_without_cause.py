"""Every error on the bid address names its cause in Tamberlane-Error, and 405 is one of them (X1).

With --control it asks only for a 401 and a 404.
"""

from lib.check import require, run
from lib.cluster import local_cluster
from lib.wire import CONTROL


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        url = cluster.bidders[0].bid_url
        asked = [("POST", url + "x"), ("POST", url.replace("/bid/", "/other/"))]
        asked += [] if CONTROL else [("GET", url), ("PUT", url.replace("/bid/", "/win/"))]
        calls = [cluster.client.call(method, each) for method, each in asked]
    silent = [f"{call.status} to {call.method}" for call in calls if "tamberlane-error" not in call.headers]
    require(not silent, f"no Tamberlane-Error in {', '.join(silent)}")
    return f"{[call.status for call in calls]} each name their cause"


run(check)
