"""A 15 s inline VAST must bid for a 15 s slot, whatever its comments and extensions hold (X16, X36, X37).

With --control they hold other words.
"""

import sys
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
VAST = '<VAST version="3.0"><Ad><InLine><Linear><Duration>00:00:15</Duration></Linear>{}</InLine></Ad></VAST>'
CASES = {
    "an extension": "<Extensions><Extension><DurationMs>15000</DurationMs></Extension></Extensions>",
    "a comment with a duration": "<!-- <Duration>00:00:30</Duration> -->",
    "a comment with a wrapper": "<!-- <Wrapper> is not used -->",
}
SLOT = {"id": "1", "video": {"mimes": ["video/mp4"], "maxduration": 15, "protocols": [3]}}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))

        def part(name: str, extra: str) -> None:
            markup = VAST.format(extra.replace("Duration", "Length").replace("Wrapper", "Other") if CONTROL else extra)
            ad = {"id": "v", "type": "video", "domain": "acme.example", "markup": markup}
            cluster.create([campaign(name, creatives=[ad | {"mimes": ["video/mp4"], "duration": 15, "protocol": 3}])])
            require(eventually(lambda: wire.ask(bid_request(bidder, name, imps=[SLOT])).bids(), 8), "no bid")

        return run_parts({title: partial(part, f"c{n}", extra) for n, (title, extra) in enumerate(CASES.items())})


run(check)
