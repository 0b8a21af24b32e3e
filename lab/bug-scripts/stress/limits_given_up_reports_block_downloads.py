# Expected to fail: s, and the node was using
"""Reports whose clients have gone must not keep other downloads out.

A slow report is asked for 16 times, and each client hangs up after a second, as the console does after 30 s and the
command after 60 s. A feed of the win log must then be served. The control asks for a quick report in the same way. The
report is made slow by replaced ads, which is far quicker to set up than the long win log of K110.
"""

import time

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, at, download, many_bids, one_region
from lib.limits_common import conversion, counting_ad, deliver_all, domains

ROUNDS, ADS = 20, 40
REPORT = "/v1/spend?group_by=" + ("advertiser" if CONTROL else "creative")


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        (ledger,) = cluster.ledgers
        lists = {"properties": ["shop.example"], "blocked_properties": domains(60_000)}
        cluster.create([campaign("shop", targeting=lists)])
        for turn in range(ROUNDS):
            ads = [counting_ad(f"ad{turn}-{n}") for n in range(ADS)]
            cluster.api("PATCH", "/v1/campaigns/shop", {"creatives": ads})
            shown = {}
            while len(shown) < ADS:
                bids = many_bids(cluster, "shop", 100)
                shown |= {bid.fields["crid"]: bid for bid in bids if bid.fields["crid"].startswith(f"ad{turn}-")}
            deliver_all(cluster.bidders[0], [conversion(bid) for bid in shown.values()])
        in_parallel(lambda _: download(cluster, ledger, REPORT, seconds=1), range(16))
        time.sleep(10)
        before, began = ledger.process.cpu_seconds(), time.monotonic()
        feed = at(cluster, ledger, "GET", "/v1/wins")
        waited = time.monotonic() - began
        cores = (ledger.process.cpu_seconds() - before) / waited
        require(
            feed.status == 200,
            (
                f"10 s after the clients of 16 reports had gone, {feed} after {waited:.0f} s, "
                f"and the node was using {cores:.1f} processors"
            ),
        )
        return "the win log was served after the clients of 16 reports had gone"


run(check)
