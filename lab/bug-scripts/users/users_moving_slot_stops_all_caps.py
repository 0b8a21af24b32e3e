"""U2: capped campaigns go on bidding when a clustered store begins to move one slot.

One slot of profiles is marked as migrating, as `redis-cli --cluster reshard` first does. With --control none is.
"""

import time

from lib.check import command, eventually, require, run
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        servers = [s.redis("--cluster-enabled", "yes", "--cluster-port", str(s.fleet.free_port())) for _ in range(3)]
        command("redis-cli", "--cluster", "create", *(each.address for each in servers), "--cluster-yes")
        formed = eventually(lambda: all(b"cluster_state:ok" in each("CLUSTER", "INFO") for each in servers), 30)
        require(formed, "set-up: the store formed no cluster")
        source, target, _ = servers
        s.found(source)
        s.fleet.create(capped("once"))
        s.bid("once", new_id())
        slot = source("CLUSTER", "KEYSLOT", max(source("KEYS", "*token")))
        if not CONTROL:
            target("CLUSTER", "SETSLOT", slot, "IMPORTING", source("CLUSTER", "MYID"))
            source("CLUSTER", "SETSLOT", slot, "MIGRATING", target("CLUSTER", "MYID"))
        time.sleep(4)
        bids = sum(s.count("once", new_id(), 1) for _ in range(100))
        figure = f"{bids} of 100 new users get a capped bid"
        require(bids > 20, figure)
        return figure


run(check)
