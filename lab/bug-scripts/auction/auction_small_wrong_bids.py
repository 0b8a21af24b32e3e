"""X15, X18, R24: three small faults in bids. With --control each trigger is left out."""

import json
import time

from lib.check import Json, require, run, run_parts
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, one_bid

PLAYER: Json = {"mimes": ["video/mp4"]}
VIDEO = {"id": "v", "type": "video", "domain": "acme.example", "markup": "<VAST/>", "duration": 30, "protocol": 3}
IMAGE = {"type": "image", "url": "https://acme.example/a.png", "width": 10, "height": 10}
NATIVE = {"id": "n", "type": "native", "domain": "acme.example", "assets": [{"type": "title", "text": "Hi"}, IMAGE]}


def empty_asset(cluster: Cluster) -> None:
    """X15, X38: an empty string stands for an absent value, as null does."""
    wanted = {"id": 1, "required": 1, "title": {"len": 20}, "img": None if CONTROL else ""}
    bid = one_bid(cluster, cluster.bidders[0], "native", {"banner": None, "native": {"request": {"assets": [wanted]}}})
    (asset,) = json.loads(bid["adm"])["assets"]
    require("title" in asset, f"the required title was answered with {sorted(asset)}")


def pod(cluster: Cluster) -> None:
    """R24: poddedupe 1 and 3 forbid a pod to repeat an advertiser's domain or a creative."""
    one_bid(cluster, cluster.bidders[0], "video", {"video": PLAYER})
    pods = [f"p{number if CONTROL else 0}" for number in range(3)]
    imps = [{"id": str(at), "video": PLAYER | {"podid": name, "poddedupe": [1, 3]}} for at, name in enumerate(pods)]
    bids = ask(cluster, cluster.bidders[0], request("video") | {"imp": imps})
    require(len(bids) <= len(set(pods)), f"one ad bid on {len(bids)} slots of one pod")


def crid(cluster: Cluster) -> None:
    """X18: crid changes whenever the ad does."""
    before = one_bid(cluster, cluster.bidders[0], "video", {"video": PLAYER})["crid"]
    change: Json = {"duration": 15} if CONTROL else {"linear": False, "secure": False, "bitrate": 500}
    ad = VIDEO | {"mimes": ["video/mp4", "video/webm"]} | change
    cluster.api("PATCH", "/v1/campaigns/video", {"creatives": [ad]})
    time.sleep(3)
    after = one_bid(cluster, cluster.bidders[0], "video", {"video": PLAYER})["crid"]
    require(before != after, "a linear, secure ad became an insecure overlay under the same crid")


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("native", creatives=[NATIVE]), campaign("video", creatives=[VIDEO | PLAYER])])
        return run_parts(
            {"empty asset": lambda: empty_asset(cluster), "pod": lambda: pod(cluster), "crid": lambda: crid(cluster)}
        )


run(check)
