# Expected to fail: new users get a capped bid
"""Capped campaigns must go on bidding while a clustered store has moved half of one slot's keys.

`redis-cli --cluster reshard` passes through that state for each slot. With --control the slot is only marked.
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
        token = max(source("KEYS", "*token"))
        slot = source("CLUSTER", "KEYSLOT", token)
        target("CLUSTER", "SETSLOT", slot, "IMPORTING", source("CLUSTER", "MYID"))
        source("CLUSTER", "SETSLOT", slot, "MIGRATING", target("CLUSTER", "MYID"))
        if not CONTROL:
            source("MIGRATE", "127.0.0.1", target.port, token, 0, 5000)
        time.sleep(4)
        bids = sum(s.count("once", new_id(), 1) for _ in range(100))
        figure = f"{bids} of 100 new users get a capped bid"
        require(bids > 20, figure)
        return figure


run(check)
