"""A `DELETE` of an audience that was given up at a frozen node later removes a list that was uploaded after it.

It has a fence. The control freezes the node too, but sends it nothing.
"""

import time

from lib.admin import CONTROL, one_region, upload
from lib.admin_tools import call, leader_of
from lib.check import require, run


def check() -> str:
    with one_region("--profiles") as cluster:
        upload(cluster, "buyers", "first-user")
        fence = {"Tamberlane-Fence": cluster.api("GET", "/v1/audiences/buyers").headers["tamberlane-position"]}
        sleeper = next(node for node in cluster.ledgers[1:] if node != leader_of(cluster))
        with sleeper.frozen():
            if not CONTROL:
                require(not call(cluster, sleeper, "DELETE", "/v1/audiences/buyers", None, fence, 2).status, "set-up")
            upload(cluster, "buyers", "second-user", "third-user")
        time.sleep(8)
        read = cluster.admin("GET", "/v1/audiences/buyers")
        require(read.status == 200, f"after the node woke, the confirmed list is gone: {read}")
        return "the newer list stands"


run(check)
