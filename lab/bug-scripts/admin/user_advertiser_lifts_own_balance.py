"""The prepaid balance and the pause that the platform set on an advertiser must hold against that advertiser's own
token.

A refusal of the token's write passes. With --control the token only reads the advertiser.
"""

import time
from decimal import Decimal

from lib.admin import CONTROL, ask, await_bid, limited_token, one_region
from lib.check import eventually, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign

BALANCE = Decimal("0.01")  # five wins


def buy(cluster: Cluster, name: str, seconds: float) -> None:
    """Bills every bid at its full price."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for bid in ask(cluster, name):
            won = cluster.client.call("GET", bid.fields["burl"].replace("${AUCTION_PRICE}", "2.00"))
            require(won.status == 204, f"set-up: {won}")
        time.sleep(0.05)


def charged(cluster: Cluster, advertiser: str) -> Decimal:
    return Decimal(cluster.api("GET", f"/v1/advertisers/{advertiser}/spend").json()["total_charged"])


def own_write(cluster: Cluster, advertiser: str, patch: dict) -> int:
    method, body = ("GET", b"") if CONTROL else ("PATCH", patch)
    return cluster.admin(method, f"/v1/advertisers/{advertiser}", body, limited_token(cluster, advertiser)).status


def balance(cluster: Cluster) -> None:
    cluster.api("PUT", "/v1/advertisers/acme", {"total_budget": str(BALANCE)})
    cluster.create([campaign("shoes", "100")])
    require(eventually(lambda: buy(cluster, "shoes", 1) or charged(cluster, "acme") > 0, 30), "set-up: no win")
    status = own_write(cluster, "acme", {"total_budget": None})
    buy(cluster, "shoes", 6)
    spent = charged(cluster, "acme")
    require(
        spent <= BALANCE, f"its own token's removal got {status}, and ${spent} was charged on a balance of ${BALANCE}"
    )


def pause(cluster: Cluster) -> None:
    cluster.create([campaign("hats", "100", advertiser="zenith")])
    await_bid(cluster, "hats")
    cluster.api("PUT", "/v1/advertisers/zenith", {"status": "paused"})
    time.sleep(2)
    status = own_write(cluster, "zenith", {"status": "active"})
    buy(cluster, "hats", 5)
    spent = charged(cluster, "zenith")
    require(spent == 0, f"its own token's resume got {status}, and ${spent} was charged after the platform's pause")


def check() -> str:
    with one_region(heap="512m") as cluster:
        return run_parts({"the balance": lambda: balance(cluster), "the pause": lambda: pause(cluster)})


run(check)
