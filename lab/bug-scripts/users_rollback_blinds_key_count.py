#!/usr/bin/env python3
"""U16 and docs/users.md: a store is rebuilt if even one profile is gone.

An upgrade from 996f03a2 is taken back at the profiles node, a list is uploaded, and the node is upgraded again. Then
a capped user's profile is deleted. With --control the node only restarts.
"""

import time
from pathlib import Path

from lib.check import require, run
from ops_fleet import THIS_RELEASE, old_release
from users_common import CONTROL, capped, filler, new_id, shop


def check() -> str:
    with shop() as s:
        old = old_release(s.fleet.dir, "996f03a2")
        s.found(store := s.redis(), release=old)
        s.fleet.create(capped("once"))

        def switch(release: Path) -> None:
            s.fleet.stop(s.profiles)
            s.profiles.release = release
            s.fleet.start(s.profiles)

        switch(THIS_RELEASE)
        switch(THIS_RELEASE if CONTROL else old)
        s.upload("buyers", filler(100))
        switch(THIS_RELEASE)
        s.bid("once", new_id())
        before, user = set(store("KEYS", "*")), new_id()
        s.win("once", user)
        time.sleep(2.5)
        store("DEL", *(set(store("KEYS", "*")) - before))
        time.sleep(5)
        s.bid("once", new_id())
        bids = s.count("once", user)
        figure = f"{bids} of 40 bids past the cap after a deleted profile"
        require(bids == 0, figure)
        return figure


run(check)
