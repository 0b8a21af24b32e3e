"""W36, E9, R13: under `billing_notice: markup`, our tracker is put where nothing loads it, so shown ads are never
charged.

A banner's is found as an HTML parser would, and a VAST's among its ad's own impressions. With --control the same ads
are tidy.
"""

import re
from xml.etree import ElementTree

from lib.auction import CONTROL, PRICE, bids_of, is_taken_silently, one_bid, one_region, post, visit
from lib.check import Json, eventually, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import banner, campaign, request

# Each shows its ad in a browser. The second text is what the tidy form adds.
BANNERS = {
    "iframe": ('<iframe src="https://cdn.example/ad.html" width="300" height="250"/>', "</iframe>"),
    "noscript": (
        '<script src="https://cdn.example/ad.js"></script><noscript><img src="https://cdn.example/a.png">',
        "</noscript>",
    ),
    "comment": ('<img src="https://cdn.example/a.png"><!-- end of tag ->', "-->"),
}
EXTENSION = "<Extensions><Extension><Impression>https://vendor.example/i</Impression></Extension></Extensions>"
REST = (
    "<Impression>https://acme.example/i</Impression><AdTitle>t</AdTitle><Creatives>"
    "<Creative><Linear><Duration>00:00:30</Duration>"
    '<MediaFiles><MediaFile type="video/mp4" delivery="progressive">https://cdn.example/a.mp4</MediaFile></MediaFiles>'
    "</Linear></Creative></Creatives>"
)
VAST = (
    '<VAST version="4.0"><Ad><InLine><AdSystem>a</AdSystem>'
    f"{REST + EXTENSION if CONTROL else EXTENSION + REST}</InLine></Ad></VAST>"
)
PLAYER = {"mimes": ["video/mp4"]}
VIDEO = {"id": "v", "type": "video", "domain": "acme.example", "markup": VAST, "duration": 30, "protocol": 7} | PLAYER
# HTML reads these up to their end or the document's. A slash in the start tag closes none of them.
NO_ELEMENTS = re.compile(r"(?is)<!--.*?(?:-->|\Z)|<(script|iframe|noscript|style|textarea)\b.*?(?:</\1\s*>|\Z)")


def loaded(bid: Json) -> list[str]:
    if bid["mtype"] == 1:
        return re.findall(r'<img[^>]*\bsrc="([^"]*)"', NO_ELEMENTS.sub("", bid["adm"]))
    return [each.text or "" for each in ElementTree.fromstring(bid["adm"]).findall("Ad/InLine/Impression")]


def is_charged(cluster: Cluster, name: str) -> None:
    ad = VIDEO if name == "vast" else banner(markup="".join(BANNERS[name][: 1 + CONTROL]))
    is_taken_silently(cluster, campaign(name, creatives=[ad]), "markup")
    body = request(name, {"banner": None, "video": PLAYER} if name == "vast" else None)
    bids = eventually(lambda: bids_of(post(cluster, body, "prebid")), 5)
    require(bids or not CONTROL, "set-up: no bid")
    for bid in bids:
        for url in (url for url in loaded(bid) if "/win/" in url):
            require(visit(cluster, url.replace(PRICE, "2")).status == 204, "set-up: the win was refused")
        require(cluster.wins(name), "shown and never charged")


def check() -> str:
    with one_region({"name": "prebid", "profile": "prebid-server"}) as cluster:
        cluster.create([campaign("first")])
        one_bid(cluster, request("first"), "prebid")
        return run_parts({name: lambda name=name: is_charged(cluster, name) for name in [*BANNERS, "vast"]})


run(check)
