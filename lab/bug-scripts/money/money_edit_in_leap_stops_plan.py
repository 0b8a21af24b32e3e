"""A paced campaign bids again once wrong clocks are put right, though its plan began under them (L19, R26, M41).

The ledger's clock is confirmed three hours ahead, within one date. Meanwhile one `even` campaign gets a higher
budget, one is resumed, one is created and one is left alone. Then the clock is put right, and all are offered more
than they need. With --control the clock stays right. Needs libfaketime.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, environment, faketime, shift_to_midnight_in

LEAP_S, LEAD_S, WATCH_S = 0 if CONTROL else 3 * 3600, 45, 45
NAMES = ["untouched", "raised", "resumed", "created"]
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(5)]


def paced(name: str, budget: str = "100", **fields: str) -> dict:
    return campaign(name, budget, time_zone="UTC", pacing="even", **fields)


def restart_ledger(cluster: Cluster, shift_s: int) -> None:
    (ledger,) = cluster.ledgers
    cluster.kill(ledger)
    with environment(faketime(f"+{shift_s}")):
        cluster.start(ledger)
    cluster.cli("ledger", "confirm-time", "--back")
    time.sleep(5)


def win_all(cluster: Cluster, seconds: float) -> dict[str, int]:
    (bidder,), counts, end = cluster.bidders, dict.fromkeys(NAMES, 0), time.monotonic() + seconds
    with ThreadPoolExecutor(16) as notices:
        while time.monotonic() < end:
            for name in NAMES:
                for bid in ask(cluster, bidder, request(name) | {"imp": IMPS}):
                    notices.submit(deliver, cluster, bidder, bid, "2.00")
                    counts[name] += 1
            time.sleep(0.1)
    return counts


def check() -> str:
    noon = shift_to_midnight_in(12 * 3600)
    with environment(faketime(f"+{noon}")), local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([paced("untouched"), paced("raised", "80"), paced("resumed", status="paused")])
        restart_ledger(cluster, noon + LEAP_S)
        cluster.api("PATCH", "/v1/campaigns/raised", {"daily_budget": "100"})
        cluster.api("PATCH", "/v1/campaigns/resumed", {"status": "active"})
        cluster.create([paced("created")])
        restart_ledger(cluster, noon)
        print("while they take their lead:", win_all(cluster, LEAD_S))
        counts = win_all(cluster, WATCH_S)
        print(cluster.api("GET", "/v1/campaigns/raised/funnel").text)
        require(counts["untouched"] > 20, f"setup: {counts}")
        shown = f"bids in {WATCH_S} s, from {LEAD_S} s after the clock was right: {counts}"
        require(min(counts.values()) > counts["untouched"] / 3, shown)
        return shown


run(check)
