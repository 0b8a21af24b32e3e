"""R3, B4: the spooled copies of wins that are already charged keep no money.

`probe` loses 100 bids of $0.02 and wins 70. The wins get 503 at a bidder that has a backlog, so the exchange repeats
them at another, where they are charged. Once a campaign with the same lost bids holds nothing, `probe` must hold
nothing too. With --control the 70 go only to the second bidder.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.backlog import backlog
from lib.refusals import CONTROL


def check() -> str:
    with backlog() as rig:
        cluster = rig.cluster
        cluster.create([campaign("busy"), campaign("probe", cpm="20"), campaign("none", cpm="20")])
        ahead = rig.bids("busy", 30_000)
        won = rig.bids("probe", 170)[:70]
        rig.bids("none", 100)
        rig.pause("probe", "none")
        rig.spool(ahead, [] if CONTROL else won)
        in_parallel(lambda bid: rig.exchange.deliver(bid.notice(), rig.near.region), won)
        require(cluster.spend("probe")["wins"] == len(won), "setup: the repeats were not charged")
        time.sleep(3)
        rig.forward_some()
        rig.await_lapse("none")
        due = time.monotonic()
        if eventually(lambda: not cluster.spend("probe")["held"], 7, 0.5):
            return "no money is kept for wins that are on record"
        held = cluster.spend("probe")["held"]
        eventually(lambda: not cluster.spend("probe")["held"], 60, 0.5)
        require(False, f"with all its wins charged, `probe` kept ${held} for {time.monotonic() - due:.0f} s too long")


run(check)
