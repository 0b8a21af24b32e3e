"""The 1% rule needs 10,000 bids since the last new win, however many shards there are (R18, M26).

One campaign loses 12,000 bids. A campaign in the other shard then wins, and only a few bids follow in the next ten
minutes. `--control` has the win in the same shard. The rule waits ten minutes, so this takes about twelve.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid

NAMES = [f"shop-{number}" for number in range(8)]
PROBES = 200


def check() -> str:
    options = ["--ledgers", "1", "--shards", "2"]
    with local_cluster(regions=1, rtt="0", window_s=10, options=options) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign(name) for name in NAMES])
        shards = {name: one_bid(cluster, bidder, name)["id"].partition("-")[0] for name in NAMES}
        loser = NAMES[0]
        winner = next(name for name in NAMES[1:] if (shards[name] == shards[loser]) == CONTROL)
        imps = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(50)]
        bids, deadline = 0, time.monotonic() + 90
        while bids < 12_000 and time.monotonic() < deadline:
            bids += len(ask(cluster, bidder, request(loser) | {"imp": imps}))
            time.sleep(0.02)
        require(bids >= 12_000, f"setup: only {bids} bids")
        time.sleep(5)
        deliver(cluster, bidder, one_bid(cluster, bidder, winner), "1.50")
        time.sleep(10)
        one_bid(cluster, bidder, winner)
        time.sleep(640)
        answered = 0
        for _ in range(PROBES):
            answered += bool(ask(cluster, bidder, request(winner)))
            time.sleep(0.02)
        shown = f"with 1 bid since the last new win, {answered} of {PROBES} requests get a bid"
        require(answered > PROBES / 2, shown)
        return shown


run(check)
