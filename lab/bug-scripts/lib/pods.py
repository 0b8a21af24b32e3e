"""Fills one break of two slots from two video campaigns."""

from lib.check import Json, eventually, require
from lib.fixtures import campaign, request
from lib.auction import bids_of, one_region, post

VAST = (
    '<VAST version="3.0"><Ad><InLine><Impression>https://acme.example/seen</Impression><Creatives><Creative>'
    "<Linear><Duration>00:00:15</Duration></Linear></Creative></Creatives></InLine></Ad></VAST>"
)
SPOT = {"id": "spot", "type": "video", "markup": VAST, "duration": 15, "mimes": ["video/mp4"], "protocol": 3}


def bids_in_pod(first: Json, second: Json, dedupe: int) -> list[Json]:
    """The bids on a pod, where the two campaigns' creatives have these fields."""

    def slots(site: str, count: int) -> Json:
        video = {"mimes": ["video/mp4"], "podid": "1", "poddedupe": [dedupe]}
        return request(site) | {"imp": [{"id": str(n + 1), "video": video} for n in range(count)]}

    with one_region() as cluster:
        for name, fields in {"first": first, "second": second}.items():
            sites = {"properties": [f"{name}.example", "tv.example"]}
            cluster.create([campaign(name, targeting=sites, creatives=[SPOT | fields])])
            for _ in range(10):
                require(eventually(lambda: bids_of(post(cluster, slots(name, 1))), 20), f"set-up: {name} did not bid")
        bids = max((bids_of(post(cluster, slots("tv", 2))) for _ in range(10)), key=len)
        require(bids, "set-up: the pod got no bid")
        return bids
