"""An `audiences import` that was given up at a frozen node later replaces a newer, confirmed list.

The control freezes the node too, but sends it nothing.
"""

import time
from pathlib import Path
from urllib.parse import urlsplit

from lib.admin import CONTROL, await_bid, await_ready, bids_of, one_region, upload
from lib.admin_tools import leader_of, start_command
from lib.check import eventually, require, run
from lib.cluster import Node
from lib.fixtures import campaign


def has_unread_call(node: Node) -> bool:
    port = f":{urlsplit(node.admin_url).port:04X}"
    sockets = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
    return any(each[1].endswith(port) and each[3] == "01" and int(each[4][9:], 16) for each in sockets)


def check() -> str:
    with one_region("--profiles") as cluster:
        upload(cluster, "opted-out", "first-user")
        targeting = {"properties": ["sale.example"], "blocked_audiences": ["opted-out"]}
        cluster.create([campaign("sale", targeting=targeting)])
        await_bid(cluster, "sale", user="third-user")
        old, new = cluster.scratch / "old.txt", cluster.scratch / "new.txt"
        old.write_text("first-user\nsecond-user\n")
        new.write_text("first-user\nsecond-user\nthird-user\n")
        awake, leader = cluster.ledgers[0], leader_of(cluster)
        sleeper = next(node for node in cluster.ledgers if node not in (awake, leader))
        with sleeper.frozen():
            given_up = None if CONTROL else start_command(cluster, [sleeper], "audiences", "import", "opted-out", old)
            if given_up:
                require(eventually(lambda: has_unread_call(sleeper), 60), "set-up: the command sent nothing")
            time.sleep(3)
            if given_up:
                given_up.kill()
                given_up.wait()
            newer = start_command(cluster, [awake], "audiences", "import", "opted-out", new)
            require(newer.wait(30) == 0, f"set-up: the newer import failed: {newer.stderr.read()}")
            await_ready(cluster, "opted-out")
            time.sleep(2)
            require(not bids_of(cluster, "sale", user="third-user"), "set-up: the newer list does not block")
        time.sleep(8)
        members = cluster.api("GET", "/v1/audiences/opted-out").json()["members"]
        bids = bids_of(cluster, "sale", user="third-user")
        require(
            members == 3 and not bids,
            f"the confirmed list of 3 has {members} members after the node woke, "
            f"and the blocked user got {len(bids)} bids in 20 requests",
        )
        return "the newer list stands"


run(check)
