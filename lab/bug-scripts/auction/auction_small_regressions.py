"""Small wrong answers about store pages, VAST, names and spreadsheet formulas (X16, X31, X37, A20).

With --control each part has a plain spelling.
"""

import sys
import time
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
VAST = '<VAST version="3.0"><Ad><InLine>{}<Linear><Duration>00:00:30</Duration></Linear></InLine></Ad></VAST>'
VMAP = "<VMAP><AdBreak><AdSource><VASTAdData><![CDATA[{}]]></VASTAdData></AdSource></AdBreak></VMAP>"
MARKUPS = {
    "a VAST in a VMAP's CDATA": VMAP.format(VAST.format("")),
    "an unclosed Extension": VAST.format("<Extension>"),
    "an unclosed attribute": VAST.format('<AdSystem version="1>x</AdSystem>'),
    "a CDATA that lacks a bracket": VAST.format("<AdTitle><![CDATA[x]></AdTitle>"),
}


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))

        def bids(name: str, **fields) -> list:
            return wire.ask(bid_request(bidder, name, **fields)).bids()

        def funded(name: str, **fields) -> None:
            require(eventually(lambda: bids(name, **fields), 20), "the plain request got no bid")
            time.sleep(0.5)

        def video(name: str, markup: str) -> None:
            ad = {"id": "v", "type": "video", "domain": "acme.example", "mimes": ["video/mp4"], "protocol": 3}
            ad |= {"duration": 15, "markup": VAST.format("") if CONTROL else markup}
            cluster.create([campaign(name, creatives=[ad])])
            long, short = ([{"id": "1", "video": {"mimes": ["video/mp4"], "maxduration": s}}] for s in (30, 15))
            funded(name, imps=long)
            require(not bids(name, imps=short), "a 30 s spot bid for a 15 s slot")

        def storeurl(name: str, entry: str, plain: str, awkward: str) -> None:
            cluster.create([campaign(name, targeting={"deals": [name], "blocked_properties": [entry]})])
            fields = {"site": None, "imp": {"pmp": {"deals": [{"id": name}]}}}
            funded(name, app={"storeurl": "https://good.example/a"}, **fields)
            require(not bids(name, app={"storeurl": plain if CONTROL else awkward}, **fields), "it got a bid")

        def bengali() -> None:
            cluster.create([campaign("names")])
            funded("names")
            segments = [{"id": f"{'खेलकूदखेल' if CONTROL else 'খেলাধুলা'}-{n}"} for n in range(200)]
            require(eventually(lambda: bids("names", user={"data": [{"segment": segments}]}), 2), "no bid")

        def empty_formula() -> None:
            cluster.create([campaign("csv")])
            funded("csv")
            rows = b'id,cities\n="csv",' + (b"" if CONTROL else b'=""') + b"\n"
            if cluster.admin("PATCH", "/v1/campaigns", rows, {"Content-Type": "text/csv"}).status != 400:
                time.sleep(2.5)
                require(eventually(lambda: bids("csv"), 3), 'it now targets a city named ="" and does not bid')

        parts = {title: partial(video, f"v{n}", markup) for n, (title, markup) in enumerate(MARKUPS.items())}
        site, apple = "https://{}bad.example/app", "https://apps.apple.com/jp/app/{}/id840919914"
        return run_parts(
            parts
            | {
                "a storeurl's subdomain": partial(storeurl, "s1", "bad.example", site.format(""), site.format("m.")),
                "a Japanese comma in a storeurl": partial(
                    storeurl, "s2", "840919914", apple.format("あい"), apple.format("あ、い")
                ),
                "200 Bengali segments": bengali,
                "an empty formula": empty_formula,
            }
        )


run(check)
