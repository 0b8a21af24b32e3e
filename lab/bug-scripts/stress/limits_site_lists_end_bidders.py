"""An import that the check of bidders' heaps accepts must not end a bidder.

2,800 campaigns each target 5,000 sites. By docs/sizing.md they need a heap of about 400 MiB, and the bidder has 614.
The control has as many bytes in its ads, and short lists.
"""

import random
import string

from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from lib.stress import CONTROL, one_region, store
from lib.limits_common import BIDDER_HEAP, bids_on, deaths, domains, give_heap, has_all, restart

CAMPAIGNS, PER_FILE, SITES = 2800, 400, 5000
POOL, DRAW = domains(200_000), random.Random(2)
WORDS = ["".join(DRAW.choices(string.ascii_lowercase, k=13)) for _ in POOL]


def row(number: int) -> dict:
    if CONTROL:
        ads = [banner(id=f"a{n}", markup=f"<p>{' '.join(DRAW.sample(WORDS, 3200))}</p>") for n in range(2)]
        return campaign(f"c{number}", "50", creatives=ads)
    return campaign(f"c{number}", "50", targeting={"properties": DRAW.sample(POOL, SITES)})


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        give_heap(cluster, cluster.bidders, BIDDER_HEAP)
        (bidder,), stored = cluster.bidders, 0
        cluster.create([campaign("probe")])
        while stored < CAMPAIGNS and bidder.process.is_running():
            call = store(cluster, cluster.ledgers[0], [row(n) for n in range(stored, stored + PER_FILE)])
            if call.status == 507:
                break
            require(call.status == 200, f"set-up: {call}")
            stored += PER_FILE
        eventually(lambda: not bidder.process.is_running() or has_all(cluster, bidder, stored + 1), 400, 0.5)
        eventually(lambda: not bidder.process.is_running(), 10)
        if not bidder.process.is_running():
            again = "it started again" if restart(cluster, bidder, BIDDER_HEAP, 200) else "its next start failed too"
            require(
                False,
                (
                    f"imports of {stored} campaigns with {SITES} sites each all got 200, and ended the bidder; "
                    f"{again}, with {deaths(cluster, bidder)} OutOfMemoryErrors in all"
                ),
            )
        require(eventually(lambda: bids_on(cluster, "probe"), 20), "the bidder no longer bids")
        return f"{stored} campaigns were stored, and the bidder goes on bidding"


run(check)
