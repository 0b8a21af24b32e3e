"""A file with only the heading `madid`, which other platforms prescribe for device ids, must not lift a block.

Nor may that heading count as a member. With --control the heading is `maid`.
"""

import time
import uuid

from lib.admin import await_bid, await_ready, bids_of
from lib.check import require, run
from lib.fixtures import campaign
from lib.reports_common import CONTROL, TEXT, region

PATH = "/v1/audiences/buyers/members"


def check() -> str:
    with region(options=["--profiles"]) as cluster:
        heading, buyers = "maid" if CONTROL else "madid", [str(uuid.uuid4()) for _ in range(80)]
        members = cluster.api("PUT", PATH, "\r\n".join([heading, *buyers]).encode(), TEXT).json()["members"]
        await_ready(cluster, "buyers")
        cluster.create(
            [campaign("shoes", targeting={"properties": ["shoes.example"], "blocked_audiences": ["buyers"]})]
        )
        await_bid(cluster, "shoes", user=str(uuid.uuid4()))
        require(not bids_of(cluster, "shoes", user=buyers[0]), "set-up: the block does not hold")
        call = cluster.admin("PUT", PATH, f"{heading}\r\n".encode(), TEXT)
        await_ready(cluster, "buyers")
        time.sleep(3)
        await_bid(cluster, "shoes", user=str(uuid.uuid4()))
        bids = len(bids_of(cluster, "shoes", user=buyers[0]))
        figures = (
            f"80 ids under `{heading}` made {members} members; the heading alone got {call.status}, and a blocked user"
            f" then {bids} of 20 bids"
        )
        require(bids == 0 and members == 80, figures)
        return figures


run(check)
