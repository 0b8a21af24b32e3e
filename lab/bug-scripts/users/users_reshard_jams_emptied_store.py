"""U9, U11: a clustered store that has lost a profile must be rebuilt, also if some of its slots move meanwhile.

One profile is deleted, so the profiles node empties the store. While it is at the second server, a few slots move from
the third to the first, as in `redis-cli --cluster reshard`. With --control they move just before the loss.
"""

import time

from lib.check import command, eventually, require, run
from lib.users import CONTROL, capped, filler, new_id, shop

USERS, MOVED = 300_000, 3


def move(slot: int, source, target, servers) -> None:
    name = target("CLUSTER", "MYID")
    target("CLUSTER", "SETSLOT", slot, "IMPORTING", source("CLUSTER", "MYID"))
    source("CLUSTER", "SETSLOT", slot, "MIGRATING", name)
    while keys := source("CLUSTER", "GETKEYSINSLOT", slot, 5000):
        source("MIGRATE", "127.0.0.1", target.port, "", 0, 5000, "KEYS", *keys)
    for server in target, *servers:
        server("CLUSTER", "SETSLOT", slot, "NODE", name)


def check() -> str:
    with shop() as s:
        servers = [s.redis("--cluster-enabled", "yes", "--cluster-port", str(s.fleet.free_port())) for _ in range(3)]
        command("redis-cli", "--cluster", "create", *(each.address for each in servers), "--cluster-yes")
        formed = eventually(lambda: all(b"cluster_state:ok" in each("CLUSTER", "INFO") for each in servers), 30)
        require(formed, "set-up: the store formed no cluster")
        s.found(servers[0])
        s.upload("visitors", filler(USERS))
        s.fleet.create(capped("once"))
        s.bid("once", new_id())
        full = {each: each("DBSIZE") for each in servers}
        slots = {
            each: [each("CLUSTER", "KEYSLOT", key) for key in each("KEYS", "tl{??}token") if b"{00}" not in key]
            for each in servers
        }

        def reshard(source, target) -> None:
            for slot in slots[source][:MOVED]:
                move(slot, source, target, servers)

        def begun() -> list:
            return [each for each in servers if each("DBSIZE") < full[each] - 1000]

        if CONTROL:
            reshard(servers[2], servers[0])
            time.sleep(3)
        servers[0]("DEL", eventually(lambda: len(key := servers[0]("RANDOMKEY")) == 14 and key, 10, 0))
        if not CONTROL:
            first = eventually(begun, 30, 0.005)
            require(len(first) == 1, "set-up: the emptying was not seen to begin")
            require(eventually(lambda: len(begun()) > 1, 30, 0.005), "set-up: the emptying did not go on")
            last = set(servers) - set(begun())
            require(last, "set-up: the emptying was too quick")
            reshard(last.pop(), first[0])
        time.sleep(3)
        if eventually(lambda: s.audience("visitors")["ready"] and s.ask("once", new_id()), 45, 0.5):
            return "the store was rebuilt, and the capped campaign bids"
        said = s.fleet.client.call("GET", s.profiles.url + "/readyz").text
        s.fleet.stop(s.profiles)
        s.fleet.launch(s.profiles)
        back = eventually(lambda: s.ask("once", new_id()), 20, 0.5)
        require(back, f"no capped bid comes in 45 s, nor in 20 s after the node's restart; /readyz says {said!r}")
        require(False, f"no capped bid came for 45 s, until the profiles node was restarted; /readyz said {said!r}")


run(check)
