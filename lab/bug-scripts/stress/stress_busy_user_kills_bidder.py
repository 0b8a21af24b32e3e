"""A bidder with over three times the heap that docs/sizing.md asks for lives through the requests of one busy user.

That user has thousands of wins under caps, and comes 7,000 times a second beside 7,000 requests of other users.
The store is a Redis of the script's own. With --control those 7,000 requests are for other users too.
"""

import time

from lib.check import eventually, require, run
from lib.load import metrics
from lib.stress import log_of
from lib.stress_common import busy_user, fleet_with_busy_user, redis

HEAP_MB, SECONDS = 384, 30


def check() -> str:
    with redis() as store, fleet_with_busy_user(f"-Xmx{HEAP_MB}m", "--profile-store", store.address) as (cluster, load):
        (bidder,) = cluster.bidders
        heap = lambda: metrics(bidder).get('jvm_memory_pool_used_bytes{pool="G1 Old Gen"}', 0) / 1e6
        before, began = heap(), time.monotonic()
        busy_user(load, 7000)
        has_ended = eventually(lambda: not bidder.process.is_running(), SECONDS)
        cause = "OutOfMemoryError" if "OutOfMemoryError" in log_of(cluster, bidder) else "another cause"
        require(
            not has_ended,
            (
                f"the bidder used {before:.0f} MB of {HEAP_MB}, and exited with {cause} "
                f"{time.monotonic() - began:.1f} s after one user became half of its 14,000 requests a second"
            ),
        )
        return f"the bidder lived for {SECONDS} s, and its heap went from {before:.0f} to {heap():.0f} MB"


run(check)
