"""U19: an addition that names a version from before a member's erasure must not bring that member back.

A member's renewal, with `If-Match` and no fence, is held up on its way, and the member is erased meanwhile. It passes
if the renewal is refused or adds nobody. With --control the list is an uploaded one, and the held call is its upload.
"""

from lib.check import eventually, require, run
from lib.users import CONTROL, new_id, shop, targeting
from lib.users_common import add, found, live, try_add, until_no_bid


def check() -> str:
    with shop() as s:
        found(s)
        fleet, erased, other = s.fleet, new_id(), new_id()
        if CONTROL:
            s.upload("visitors", [erased, other])
        else:
            live(s, "visitors")
            add(s, "visitors", [erased, other])
        fleet.create(targeting("again", "visitors"))
        s.bid("again", erased)
        version = {"If-Match": fleet.api("GET", "/v1/audiences/visitors").headers["etag"]}

        s.erase(erased)
        until_no_bid(s, "again", erased)
        send = s.try_upload if CONTROL else lambda *args: try_add(s, *args)
        late = send("visitors", [erased, other], version)
        is_back = eventually(lambda: s.ask("again", erased), 7)
        s.bid("again", other)
        figure = f"the late call got {late.status}, and the erased user is {'targeted' if is_back else 'out'}"
        require(not is_back, figure)
        return figure


run(check)
