"""Profiles that a store has evicted must not be sealed over once its settings are mended (U4, U23, R37, U33).

Redis has `maxmemory-policy allkeys-lru` and no `maxmemory`. It is given a limit, and evicts. The operator does what the
profiles node's log says: `noeviction`, and more memory. With --control the limit is so high that nothing is evicted.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, blocking, capped, filler, new_id, shop


def check() -> str:
    with shop() as s:
        store = s.redis()
        s.found(store)
        seen, buyers = [new_id() for _ in range(60)], filler(60_000)
        s.fleet.create(capped("once"), blocking("shoes", "buyers"))
        for user in seen:
            s.win("once", user)
        s.upload("buyers", buyers)
        store("CONFIG", "SET", "maxmemory-policy", "allkeys-lru")
        time.sleep(3)
        print(f"under allkeys-lru with no limit, the profiles node is ready: {s.fleet.is_ready(s.profiles)}")

        used = int(store.info("used_memory"))
        store("CONFIG", "SET", "maxmemory", used * 10 if CONTROL else used * 3 // 4)
        time.sleep(4)
        print(s.fleet.log(s.profiles)[-300:])
        store("CONFIG", "SET", "maxmemory", used * 10, "maxmemory-policy", "noeviction")
        require(eventually(lambda: s.fleet.is_ready(s.profiles), 60), "the mended store is not fed")
        time.sleep(10)
        s.bid("once", new_id()), s.bid("shoes", new_id())
        lifted = sum(bool(s.count("once", user, 2)) for user in seen)
        unblocked = sum(bool(s.count("shoes", user, 2)) for user in buyers[:200])
        figures = (
            f"after {store.info('evicted_keys')} evictions and 10 s under noeviction, {lifted} of 60 capped users and "
            f"{unblocked} of 200 blocked ones get bids; the audience is ready: {s.audience('buyers')['ready']}"
        )
        require(lifted + unblocked == 0, figures)
        return figures


run(check)
