"""A profiles node that is its own store must outlive a live audience that is too large for its heap.

The node has 96 MB, and a million members are sent, of which it may refuse some with 507. Capped bids must come back
once the audience is deleted. With --control it has 512 MB.
"""

from lib.check import eventually, require, run
from lib.fleet import SMALL_JVM
from lib.users import CONTROL, capped, filler, new_id, shop
from lib.users_common import try_add


def check() -> str:
    with shop() as s:
        s.found()
        fleet = s.fleet
        fleet.stop(s.profiles)
        s.profiles.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Xmx{512 if CONTROL else 96}m"}
        fleet.start(s.profiles)
        fleet.create(capped("once"))
        fleet.api("PUT", "/v1/audiences/flood", {"advertiser": "acme", "member_ttl": "1d"})
        for file in range(10):
            ids = filler(100_000, f"f{file}")
            status = eventually(lambda: (said := try_add(s, "flood", ids).status) != 503 and said, 30)
            require(status == 200 or (status == 507 and file > 0), f"file {file} got {status or 503}")
        eventually(lambda: not s.profiles.is_running(), 15)
        require(s.profiles.is_running(), f"the profiles node exited: {fleet.log(s.profiles)[-200:]}")
        said = fleet.client.call("GET", s.profiles.url + "/readyz").text.strip()
        fleet.api("DELETE", "/v1/audiences/flood")
        require(eventually(lambda: s.count("once", new_id(), 20) > 10, 60), "no capped bid came after the deletion")
        return f"the node said '{said}', and capped bids came back after the deletion"


run(check)
