"""An import that the check of bidders' heaps accepts must not end a bidder.

160 campaigns have 36 ads of 60 KB each. By docs/sizing.md they need a heap of 512 MiB, and the bidder has 614.
The control has as many ads in nine times as many campaigns.
"""

from lib.check import require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, one_region, store
from lib.limits_common import BIDDER_HEAP, give_heap, require_bidder_lives, with_ads

ADS, PER_FILE = (4, 180) if CONTROL else (36, 20)
FILES = 8


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        give_heap(cluster, cluster.bidders, BIDDER_HEAP)
        stored = 0
        cluster.create([campaign("probe")])
        while stored < FILES * PER_FILE and cluster.bidders[0].process.is_running():
            call = store(cluster, cluster.ledgers[0], [with_ads(n, ADS) for n in range(stored, stored + PER_FILE)])
            if call.status == 507:
                break
            require(call.status == 200, f"set-up: {call}")
            stored += PER_FILE
        require_bidder_lives(cluster, stored, f"imports of {stored} campaigns with {ADS} ads of 60 KB all got 200")
        return f"{stored} campaigns were stored, and the bidder goes on bidding"


run(check)
