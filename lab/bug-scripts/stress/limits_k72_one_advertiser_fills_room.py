# Expected to fail: conversions of one advertiser, another's first got
"""K72: one advertiser's conversions must not get another's refused.

With 16 shards, each has room for 187,500. Ten are reported for each of 19,500 bids of one advertiser, none of which
won. The control reports one for each.
"""

from lib.check import eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.stress import CONTROL, many_bids, one_region, pipeline
from lib.limits_common import conversion, counting_ad, deliver_all

BIDS, REFS = 19_500, 1 if CONTROL else 10


def check() -> str:
    with one_region("--ledgers", "1", "--shards", "16", java="-Xmx1g") as cluster:
        shops = [f"shop{n}" for n in range(100)]
        cluster.create([campaign(name, advertiser=name, creatives=[counting_ad()]) for name in ("noisy", *shops)])
        exchange, (bidder,) = Exchange(cluster), cluster.bidders
        shard = exchange.get_bid("noisy").id.split("-")[0]
        honest = next(bid for bid in map(exchange.get_bid, shops) if bid.id.split("-")[0] == shard)
        bids = many_bids(cluster, "noisy", BIDS)
        answers = deliver_all(bidder, [conversion(bid, ref) for ref in range(REFS) for bid in bids])
        counted = cluster.spend("noisy")["conversions"]
        print(f"the false conversions got {dict(answers)}, and {counted} were counted")
        is_taken = eventually(lambda: pipeline(bidder, [conversion(honest)])["204"], 15, 1)
        require(is_taken, f"after {counted} conversions of one advertiser, another's first got 503 for 15 s")
        require(cluster.spend(honest.campaign)["conversions"] == 1, "the other advertiser's conversion was not counted")
        return f"after {counted} conversions of one advertiser, another's was counted"


run(check)
