"""One fast clock among the running ledger nodes does not move the date, whatever a stopped node once said (L18).

One of three ledger nodes is 40 s fast, and is killed. Once its last reading is past, another's clock leaps 40 s ahead.
A flight must not then end early. With `--control` the first node's clock is right. Needs libfaketime.
"""

import json
import time
from datetime import UTC, datetime

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, environment, faketime, node, one_bid

FAST_S, LEAP_IGNORED_S, LEAD_S = 40, 30, 20


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "3"]) as cluster:
        (bidder,), (_, second, first) = cluster.bidders, cluster.ledgers
        offset = cluster.scratch / "offset"
        offset.write_text("+0\n")
        from_file = {name: value for name, value in faketime("").items() if name != "FAKETIME"}
        from_file |= {"FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_CACHE_DURATION": "1"}
        for each, values in ((second, from_file), (first, faketime(f"+{0 if CONTROL else FAST_S}"))):
            cluster.kill(each)
            with environment(values):
                cluster.start(each)
        time.sleep(3)
        cluster.kill(node(cluster, first.name))
        time.sleep(FAST_S + 2)
        offset.with_suffix(".new").write_text(f"+{FAST_S}\n")
        offset.with_suffix(".new").rename(offset)
        time.sleep(LEAP_IGNORED_S + 4)
        end_time = datetime.fromtimestamp(time.time() + LEAD_S, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("warm"), campaign("flight", end_time=end_time)])
        change = json.loads(cluster.api("GET", "/v1/changes?campaign=warm").text.splitlines()[0])
        ahead_s = datetime.fromisoformat(change["time"]).timestamp() - time.time()
        one_bid(cluster, bidder, "warm")
        bids = eventually(lambda: ask(cluster, bidder, request("flight")), LEAD_S / 2)
        figure = (
            f"the books are {ahead_s:.0f} s ahead; a flight with {LEAD_S} s left {'bid' if bids else 'made no bid'}"
        )
        require(bids and ahead_s < 2, figure)
        return figure


run(check)
