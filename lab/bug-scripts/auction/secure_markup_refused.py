"""X16, X29, A21: an ad that loads nothing over HTTP bids on `secure: 1`, as these all did on b6e10370.

With --control each is replaced by a near twin, which differs in a spelling that no browser minds.
"""

from urllib.parse import quote

from lib.auction_cases import CONTROL, gets_bid
from lib.check import Json, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign, request

SVG = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 24 24"><path d="M1.5 2L3 4z"/></svg>'
ENCODE_URI = quote(SVG, safe=";,/?:@&=+$-_.!~*'()#")
ENCODE_URI_COMPONENT = quote(SVG, safe="")
TAG = '<script src="https://ads.example/t.js?name=spring%ssale&landing=http%%3A%%2F%%2Facme.example"></script>'
VAST = (
    '<VAST version="3.0"><Ad id="1"><InLine><AdSystem>x</AdSystem><AdTitle>t</AdTitle><Creatives><Creative><Linear>'
    '<Duration>00:00:15</Duration><MediaFiles><MediaFile type="video/mp4">https://ads.example/v.mp4</MediaFile>'
    '</MediaFiles></Linear></Creative><Creative><CompanionAds><Companion width="300" height="250">'
    "<HTMLResource><![CDATA[%s]]></HTMLResource></Companion></CompanionAds></Creative></Creatives></InLine></Ad></VAST>"
)

# The markup, and its twin.
ADS = {
    "inline-svg": [f'<img src="data:image/svg+xml,{svg}">' for svg in (ENCODE_URI, ENCODE_URI_COMPONENT)],
    "upgrade": [f'<script>img.src=url.replace({old},"https:")</script>' for old in ("/^http:/", '"http:"')],
    "data-key": [f"<script>show({{{key}:1,landing:'http%3A%2F%2Facme.example'}})</script>" for key in ("data", "info")],
    "companion": [VAST % (TAG % space) for space in ("%20", "+")],
}


def creative(markup: str) -> Json:
    video = {"id": "v", "type": "video", "mimes": ["video/mp4"], "duration": 15, "protocol": 3}
    return video | {"markup": markup, "domain": "acme.example"} if markup.startswith("<VAST") else banner(markup=markup)


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign(name, creatives=[creative(twins[CONTROL])]) for name, twins in ADS.items()])
        refused = []
        for name in ADS:
            imp = {"video": {"mimes": ["video/mp4"]}}
            require(eventually(lambda: gets_bid(cluster, request(name, imp)), 30), f"{name} never bid")
            if not eventually(lambda: gets_bid(cluster, request(name, imp | {"secure": 1})), 3):
                refused.append(name)
                print(name, cluster.api("GET", f"/v1/campaigns/{name}").json().get("warnings"), flush=True)
        require(not refused, f"{len(refused)} of {len(ADS)} secure ads get no bid on secure: 1: {', '.join(refused)}")
        return f"all {len(ADS)} secure ads bid on secure: 1"


run(check)
