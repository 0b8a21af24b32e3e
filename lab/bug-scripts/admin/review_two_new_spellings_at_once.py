"""Of two spellings of a new advertiser that are written at once, at most one is stored.

Two ledger nodes each get a campaign for a new advertiser, one in capitals, and the campaigns are in different shards.
With --control the second write waits for the answer to the first.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from lib.admin import CONTROL, in_shard, one_region
from lib.check import require, run
from lib.client import JSON
from lib.cluster import Cluster
from lib.fixtures import campaign

PAIRS = 20


def is_stored(cluster: Cluster, place: int, advertiser: str) -> bool:
    name = in_shard(advertiser.lower(), place)
    url = f"{cluster.ledgers[place].admin_url}/v1/campaigns/{name}"
    body = json.dumps({**campaign(name), "advertiser": advertiser}).encode()
    headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", **JSON}
    return cluster.client.call("PUT", url, body, headers).status == 201


def check() -> str:
    with one_region(heap="512m") as cluster, ThreadPoolExecutor(1 if CONTROL else 2) as writers:
        stored = [sum(writers.map(is_stored, [cluster] * 2, (0, 1), (f"brand{n}", f"BRAND{n}"))) for n in range(PAIRS)]
    require(2 not in stored, f"both spellings were stored for {stored.count(2)} of {PAIRS} advertisers")
    require(1 in stored, "set-up: no campaign was stored")
    return f"none of {PAIRS} advertisers has two spellings"


run(check)
