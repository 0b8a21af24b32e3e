"""U39: a clustered store must drop the additions that a restore lost, also if some slots move while it is swept.

Users join a live audience after a backup. While the restored fleet's profiles node sweeps the second server, a few
slots move from the third to the first, as in `redis-cli --cluster reshard`. With --control they move before the sweep.
"""

import time

from lib.check import command, eventually, in_parallel, require, run
from lib.users import CONTROL, TEXT, filler, shop, targeting

LOST, MOVED, ASKED = 200_000, 4, 2_000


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
        s.found(servers[0], win_window="10s")
        fleet, (kept, *lost) = s.fleet, filler(LOST + 1)
        fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1d"})
        fleet.create(targeting("again", "visitors"))
        fleet.api("POST", "/v1/audiences/visitors/members", kept.encode(), TEXT)
        backup = fleet.backup()
        for start in range(0, LOST, 20_000):
            fleet.api("POST", "/v1/audiences/visitors/members", "\n".join(lost[start:][:20_000]).encode(), TEXT)
        time.sleep(5)
        s.bid("again", lost[-1])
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

        fleet.stop(s.profiles)
        fleet.nodes.remove(s.profiles)
        fleet.restore(backup)
        fleet.nodes.append(s.profiles)
        if CONTROL:
            reshard(servers[2], servers[0])
        fleet.launch(s.profiles)
        if not CONTROL:
            first = eventually(begun, 60, 0.005)
            require(len(first) == 1, "set-up: the sweep was not seen to begin")
            require(eventually(lambda: len(begun()) > 1, 30, 0.005), "set-up: the sweep did not go on")
            last = set(servers) - set(begun())
            require(last, "set-up: the sweep was too quick")
            reshard(last.pop(), first[0])
        fleet.operate("bidding", "start")
        s.bid("again", kept, seconds=90)
        bids = sum(in_parallel(lambda user: bool(s.ask("again", user)), lost[:ASKED], 2))
        members = s.audience("visitors")["members"]
        figure = f"the restored audience has {members} member, and {bids} of {ASKED} lost members are still targeted"
        require(not bids, figure)
        return figure


run(check)
