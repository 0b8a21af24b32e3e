# Expected to fail: spend --group-by creative
"""A report of 1,000 conversions must not take a minute because their ads have since been replaced.

A campaign that blocks 30,000 sites has its 20 ads replaced 50 times, and each ad gets one conversion.
The control makes the same edits to the ads' texts and keeps their ids.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, many_bids, one_region
from lib.limits_common import conversion, counting_ad, deliver_all, domains

ROUNDS, ADS = 50, 20
LIMIT_S = 15


def ads(turn: int) -> list[dict]:
    made = [counting_ad(f"ad{0 if CONTROL else turn}-{n}") for n in range(ADS)]
    return [ad | {"markup": f"<p>turn {turn}.</p>{ad['markup']}"} for ad in made]


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        lists = {"properties": ["shop.example"], "blocked_properties": domains(30_000)}
        cluster.create([campaign("shop", targeting=lists, creatives=ads(0))])
        for turn in range(1, ROUNDS + 1):
            cluster.api("PATCH", "/v1/campaigns/shop", {"creatives": ads(turn)})
            shown = {}
            while len(shown) < ADS:
                bids = many_bids(cluster, "shop", 100)
                shown |= {bid.fields["crid"]: bid for bid in bids if f"turn {turn}." in bid.fields["adm"]}
            answers = deliver_all(cluster.bidders[0], [conversion(bid) for bid in shown.values()])
            require(answers == {"204": ADS}, f"set-up: the conversions got {answers}")
        began = time.monotonic()
        report = cluster.cli("spend", "--group-by", "creative", "--format", "jsonl", seconds=300, must_succeed=False)
        took, lines = time.monotonic() - began, len(report.stdout.splitlines())
        figure = f"`spend --group-by creative` on {ROUNDS * ADS} conversions and no wins "
        require(report.returncode == 0, figure + f"failed after {took:.0f} s: {report.stderr[-150:]}")
        require(lines == ADS * (1 if CONTROL else ROUNDS), figure + f"gave {lines} lines")
        require(took < LIMIT_S, figure + f"took {took:.0f} s")
        return figure + f"took {took:.1f} s"


run(check)
