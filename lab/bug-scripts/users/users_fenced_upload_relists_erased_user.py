"""R28, A14, U19: an upload whose fence is from before a member's erasure must not list that member again.

The upload has the headers that `audiences import` sends, a fence and a key. It is held up on its way, as in a proxy
that keeps its connection open, and a member is erased meanwhile. It passes if the upload is refused or leaves that
user out. With --control what happens meanwhile is another upload, which lacks the user.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.found()
        fleet, erased, other = s.fleet, new_id(), new_id()
        s.upload("visitors", [erased, other])
        fleet.create(targeting("again", "visitors"))
        s.bid("again", erased)
        read = fleet.api("GET", "/v1/audiences/visitors")
        headers = {"Tamberlane-Fence": read.headers["tamberlane-position"], "Idempotency-Key": new_id()}

        s.upload("visitors", [other]) if CONTROL else s.erase(erased)
        require(eventually(lambda: not s.count("again", erased, 10), 10), "set-up: the user is still targeted")
        version = s.audience("visitors")["version"]
        late = s.try_upload("visitors", [erased, other], headers)
        time.sleep(3)
        s.bid("again", other)
        bids = s.count("again", erased, 20)
        figure = (
            f"the version went from {read.json()['version']} to {version}, the upload with the older fence got"
            f" {late.status}, and the removed user is targeted in {bids} of 20 requests"
        )
        require(not bids, figure)
        return figure


run(check)
