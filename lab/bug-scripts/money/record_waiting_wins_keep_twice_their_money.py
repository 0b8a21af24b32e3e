"""R3: waiting wins keep their own money, and not as much as another campaign's wins do.

`probe` loses 100 bids of $0.02 and wins 55, which wait last in a backlog over 1,400 campaigns. Once a campaign with
the same lost bids holds nothing, `probe` may hold $1.10. With --control the backlog lacks the 600 cheap campaigns.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.exchange import total
from lib.fixtures import campaign
from lib.backlog import backlog
from lib.refusals import CONTROL

DEAR = [f"dear-{number}" for number in range(800)]
CHEAP = [f"cheap-{number}" for number in range(0 if CONTROL else 600)]


def check() -> str:
    with backlog() as rig:
        cluster = rig.cluster
        cluster.create([campaign(name, cpm="50") for name in DEAR] + [campaign(name) for name in CHEAP])
        cluster.create([campaign("probe", cpm="20"), campaign("none", cpm="20")])
        cheap = [bid for bids in in_parallel(lambda name: rig.bids(name, 1), CHEAP, 16) for bid in bids]
        dear = [bid for bids in in_parallel(lambda name: rig.bids(name, 42), DEAR, 16) for bid in bids]
        won = rig.bids("probe", 155)[:55]
        rig.bids("none", 100)
        rig.pause("probe", "none")
        rig.spool(dear + cheap, won)
        time.sleep(3)
        rig.forward_some()
        rig.await_lapse("none")
        is_right = eventually(lambda: cluster.spend("probe")["held"] <= total(won), 10, 0.5)
        figure = f"`probe` holds ${cluster.spend('probe')['held']} for waiting wins of at most ${total(won)}"
        require(is_right, f"10 s after its lost bids' money was due, {figure}")
        return figure


run(check)
