"""U37, U38: an erasure ends the counts of all earlier bids, and a store that was away is mended before it is used.

A capped win has two `eids` ids, whose profiles lie on two servers of a cluster. The server of the first id dies, that
id is erased, and the server starts again empty. With --control it has saved its data first.
"""

import time
from typing import Any

from lib.check import command, eventually, require, run
from lib.users import CONTROL, Redis, capped, new_id, shop

SOURCE = "ids.example"
PROFILE_KEY_BYTES = len("tl{00}") + 8


def eids(*ids: str) -> dict[str, Any]:
    return {"user": {"eids": [{"source": SOURCE, "uids": [{"id": each} for each in ids]}]}}


def profiles(server: Redis) -> int:
    return sum(len(key) == PROFILE_KEY_BYTES for key in server("KEYS", "tl*"))


def check() -> str:
    with shop() as s:
        servers = [s.redis("--cluster-enabled", "yes", "--cluster-port", str(s.fleet.free_port())) for _ in range(3)]
        command("redis-cli", "--cluster", "create", *(each.address for each in servers), "--cluster-yes")
        formed = eventually(lambda: all(b"cluster_state:ok" in each("CLUSTER", "INFO") for each in servers), 30)
        require(formed, "set-up: the store formed no cluster")
        s.found(servers[0], exchanges=[{"name": "default", "key_files": ["secrets/exchange"], "eid_sources": [SOURCE]}])
        s.fleet.create(capped("once"), capped("probe"))

        def server_of(user: str) -> Redis:
            before = {each: profiles(each) for each in servers}
            s.win("probe", eids(user))
            grown = eventually(lambda: [each for each in servers if profiles(each) > before[each]], 10)
            require(grown, "set-up: a win made no profile")
            return grown[0]

        lost = server_of(first := new_id())
        while server_of(second := new_id()) is lost:
            pass
        s.win("once", eids(first, second))
        time.sleep(2.5)
        require(s.count("once", eids(first, second)) == 0, "set-up: the win does not count")

        if CONTROL:
            lost("SAVE")
        lost.kill()
        s.erase(first)
        lost.start()
        time.sleep(3)
        s.bid("probe", eids(first))
        s.bid("once", new_id())
        time.sleep(3)
        bids = s.count("once", eids(first, second))
        figure = f"{bids} of 40 bids for a user whose only win was erased"
        require(bids > 0, figure)
        return figure


run(check)
