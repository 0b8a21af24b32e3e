"""One wrong ledger clock of five changes nothing, also while a region is lost (L18, L6, M30, M40).

One ledger node's clock is an hour slow. Then the two nodes in us-east are killed, 25 s before midnight. `--control`
leaves that clock right. Needs libfaketime.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import (
    CONTROL,
    ask,
    deliver,
    environment,
    faketime,
    node,
    one_bid,
    shift_to_midnight_in,
)


def check() -> str:
    shift = shift_to_midnight_in(100)
    midnight = -(-(int(time.time()) + shift) // 86_400) * 86_400
    new_day = datetime.fromtimestamp(midnight, UTC).date().isoformat()
    with environment(faketime(f"+{shift}")), local_cluster(rtt="0", options=["--bidder-threads", "1"]) as cluster:
        (bidder,) = cluster.bidders_in("us-west")
        cluster.kill(node(cluster, "ap-south-ledger-1"))
        with environment(faketime(f"{shift - (0 if CONTROL else 3600):+d}")):
            cluster.start(node(cluster, "ap-south-ledger-1"))
        cluster.create(
            [
                campaign("paced", "2000", pacing="even"),
                campaign("daily", time_zone="UTC"),
                campaign("starts", time_zone="UTC", start_time=f"{new_day}T00:00:00Z"),
            ]
        )
        one_bid(cluster, bidder, "daily")
        require(time.time() + shift < midnight - 45, "setup: too slow")
        bids: Counter[str] = Counter()
        with ThreadPoolExecutor(64) as notices:

            def traffic(until_s: int, *names: str) -> None:
                bids.clear()
                while time.time() + shift < midnight + until_s:
                    for name in names:
                        for bid in ask(cluster, bidder, request(name)):
                            bids[name] += 1
                            notices.submit(deliver, cluster, bidder, bid, "2.00")
                    time.sleep(0.005)

            traffic(-25, *["paced"] * 5)
            cluster.kill(*(each for each in cluster.ledgers if each.region == "us-east"))
            cluster.cut_off = "us-east"  # so that admin calls go elsewhere
            traffic(15, *["paced"] * 5)
            traffic(35, "paced", "daily", "starts")
        require(bids["daily"], "setup: the rest of the fleet did not go on bidding")
        misdated = sum(line["day"] != new_day for line in cluster.wins("daily"))
        figure = (
            f"15-35 s after midnight: {misdated} of {bids['daily']} wins went to the old day, "
            f"an even campaign made {bids['paced']} bids, and a flight that began at midnight {bids['starts']}"
        )
        require(not misdated and bids["paced"] and bids["starts"], figure)
        return figure


run(check)
