"""A blocked app must get no bid, however the list and the request name it, or the list must be refused (X30, A20, R24).

Each part blocks one app and offers that app. With --control both sides use the app's plain bundle.
"""

import sys
import time
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.wire import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
PLAY = "https://play.google.com/store/apps/details?id=com.foo.bar"
APPLE = "https://apps.apple.com/us/app/foo/id123456789"
ROKU = "https://channelstore.roku.com/details/151908/foo"

# The list, its entry, the app's name on the other side, and its plain bundle.
CASES = {
    "the same Play page on both sides": ("blocked_properties", PLAY, PLAY, "com.foo.bar"),
    "the same App Store page on both sides": ("blocked_properties", APPLE, APPLE, "123456789"),
    "a Play page as the bundle": ("blocked_properties", "com.foo.bar", PLAY, "com.foo.bar"),
    "id before the bundle": ("blocked_properties", APPLE, "id123456789", "123456789"),
    "id before the entry": ("blocked_properties", "id123456789", "123456789", "123456789"),
    "id before the advertised app": ("bapp", "123456789", "id123456789", "123456789"),
    "a Roku page as the entry": ("blocked_properties", ROKU, "151908", "151908"),
}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))

        def part(name: str, where: str, entry: str, app: str, plain: str) -> None:
            entry, app = (plain, plain) if CONTROL else (entry, app)
            targeting, ad = {"deals": [name]}, banner()
            if where == "bapp":
                ad["app_bundle"] = app
                blocked = {"app": {"bundle": "com.other"}, "bapp": [entry]}
            else:
                targeting[where] = [entry]
                blocked = {"app": {"bundle": app}}
            written = cluster.admin("PUT", f"/v1/campaigns/{name}", campaign(name, targeting=targeting, creatives=[ad]))
            if written.status == 400:
                return
            require(written.status == 201, str(written))

            def bids(**fields) -> list:
                imp = {"pmp": {"private_auction": 1, "deals": [{"id": name}]}}
                return wire.ask(bid_request(bidder, name, imp=imp, site=None, **fields)).bids()

            require(eventually(lambda: bids(app={"bundle": "com.other"}), 20), "another app got no bid")
            time.sleep(0.2)
            require(not bids(**blocked), "it got a bid")

        return run_parts({title: partial(part, f"c{n}", *case) for n, (title, case) in enumerate(CASES.items())})


run(check)
