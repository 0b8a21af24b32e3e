"""X16, W22: a campaign's creative is drawn before its billing window is judged, so a video that can't bid takes its
banner's turns.

The exchange bills video for 3 hours, and each imp takes a banner or a video. First the long window has used its share
of the budget. Then `max_billing_window` is 1 hour. With --control the campaigns have only their banners.
"""

import time

from lib.auction import CONTROL, one_bid, one_region, post
from lib.check import TAMBERLANE, command, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import banner, campaign, request

PLAYER = {"mimes": ["video/mp4"]}
VIDEO = {
    "id": "v",
    "type": "video",
    "domain": "acme.example",
    "duration": 30,
    "protocol": 3,
    "vast_url": "https://acme.example/v",
}
REQUESTS = 200


def keeps_bidding(cluster: Cluster, name: str, budget: str) -> None:
    cluster.create([campaign(name, budget, creatives=[banner()] if CONTROL else [banner(), VIDEO | PLAYER])])
    one_bid(cluster, request(name), "ssp")
    statuses = []
    for _ in range(3 * REQUESTS):
        statuses.append(post(cluster, request(name, {"video": PLAYER}), "ssp").status)
        time.sleep(0.02)
    bids = statuses[-REQUESTS:].count(200)
    require(
        bids >= 0.8 * REQUESTS,
        f"{bids} of {REQUESTS} got a bid, with ${cluster.spend(name)['held']:.2f} of ${budget} held",
    )


def past_the_limit(cluster: Cluster) -> None:
    fleet = cluster.dir / "fleet.yaml"
    fleet.write_text(fleet.read_text() + "max_billing_window: 1h\n")
    if command(TAMBERLANE, "config", "check", fleet, must_succeed=False).returncode == 0:
        time.sleep(3)
        keeps_bidding(cluster, "large", "1000")


def check() -> str:
    with one_region({"name": "ssp", "billing_window": {"video": "3h"}}) as cluster:
        return run_parts(
            {
                "no long money": lambda: keeps_bidding(cluster, "small", "5"),
                "window too long": lambda: past_the_limit(cluster),
            }
        )


run(check)
