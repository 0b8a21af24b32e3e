"""A change of members must not end before the new member has the win log (B3, L11, L14, L35).

Two of three members are replaced by nodes that fetch the win log slowly, which stands for a log of many gigabytes.
Once both commands have succeeded the old nodes are discarded, and the third member loses its disk. The links are
fast again from then on, or after 45 s. With --control they are always fast.
"""

import threading
import time

from lib.ledger import CONTROL, ledger
from lib.check import eventually, in_parallel, require, run


def check() -> str:
    with ledger(3, java="-Dtamberlane.snapshot-every-bytes=100000") as rig:
        fleet, members = rig.fleet, rig.fleet.ledgers
        size = lambda node: sum(file.stat().st_size for file in fleet.data(node).glob("wins-0/*"))
        for bids in in_parallel(lambda _: fleet.bids("sale", 1000, seconds=90), range(8)):
            rig.bill(bids)
        rig.say(len(rig.acknowledged), "wins are acknowledged")
        added = [rig.new_node(launch=False), rig.new_node(launch=False)]
        rig.launch(*added)
        time.sleep(6)
        kept = rig.leader(members)
        olds = [node for node in members if node is not kept]
        if not CONTROL:
            rig.relay.rates.update({(node.name, "link_port"): 3000 for node in added})
        threading.Timer(45, rig.relay.rates.clear).start()
        for old, new in zip(olds, added):
            done = eventually(lambda: rig.change("replace", old, new, at=kept).returncode == 0, 90, 1)
            require(done, "`ledger replace` did not succeed, even on fast links")
        time.sleep(10)
        sizes = (
            f"10 s after both commands, the new members had {[size(n) for n in added]} of {size(kept)} bytes of wins"
        )
        rig.show(kept, *added)
        rig.retire(*olds)
        fleet.kill(kept)
        for node in kept, *olds:
            fleet.wipe(node)
        rig.relay.cut(added, members)  # drops what is still on its way from the dead
        rig.relay.rates.clear()
        time.sleep(1)
        rig.relay.heal()
        rig.launch(kept)
        eventually(lambda: rig.agreed_leader([kept, *added]), 30)
        rig.show(kept, *added)
        missing = rig.missing_wins(added[0])
        require(
            missing == 0,
            f"{sizes}; after one lost disk the three members have {[size(n) for n in (kept, *added)]} bytes, and "
            f"/v1/wins {'fails' if missing is None else f'lacks {missing}'} for {len(rig.acknowledged)} acknowledged",
        )
        return f"{sizes}, and all {len(rig.acknowledged)} wins outlasted a lost disk"


run(check)
