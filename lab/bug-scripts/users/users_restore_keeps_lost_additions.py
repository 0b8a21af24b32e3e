"""A live audience must lose the additions that a restore lost, in a Redis that keeps its data too.

One user is added before a backup and one after it. A store that is built anew would have only the first.
With --control the Redis is flushed during the restore.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, TEXT, blocking, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        store = s.redis()
        s.found(store, win_window="10s")
        fleet, kept, lost = s.fleet, new_id(), new_id()
        again, first = targeting("again", "visitors"), blocking("first", "visitors")
        fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": again["advertiser"], "member_ttl": "1d"})
        fleet.create(again)
        fleet.create(first | {"advertiser": again["advertiser"]})
        fleet.api("POST", "/v1/audiences/visitors/members", kept.encode(), TEXT)
        backup = fleet.backup()
        fleet.api("POST", "/v1/audiences/visitors/members", lost.encode(), TEXT)
        s.bid("again", lost)

        if CONTROL:
            fleet.stop(s.profiles)
            store("FLUSHALL")
        s.restore(backup)
        s.bid("again", kept, seconds=90)
        s.bid("first", new_id())
        time.sleep(2.5)
        require(s.count("first", kept) == 0, "the backup's member is not blocked")
        bids, unblocked = s.count("again", lost), s.count("first", lost)
        figures = f"of 40 requests for the lost member, {bids} are retargeted and {unblocked} pass the block"
        require(bids == 0 and unblocked > 0, figures)
        return figures


run(check)
