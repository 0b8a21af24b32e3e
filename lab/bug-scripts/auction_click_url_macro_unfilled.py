#!/usr/bin/env python3
"""P48, X40: a macro in a `click_url` is taken with no warning, but is signed into the click's address, where nobody can
fill it.

With --control the address has no macro.
"""

import re

from auction_common import CLICK, CONTROL, is_taken_silently, one_bid, one_region, visit
from lib.check import require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import banner, campaign, request

MACROS = {"openrtb": "${AUCTION_ID}", "google": "%%CACHEBUSTER%%", "misspelt": "${TAMBERLANE_BILING_URL}"}


def lands(cluster: Cluster, name: str) -> None:
    macro = MACROS[name]
    ad = banner(
        markup=f'<a href="{CLICK}">Sale</a>', click_url=f"https://acme.example/sale?id={'7' if CONTROL else macro}"
    )
    if is_taken_silently(cluster, campaign(name, creatives=[ad]), "click_url"):
        shown = one_bid(cluster, request(name, id="7"))["adm"].replace(macro, "7")
        page = visit(cluster, re.findall('href="([^"]*)"', shown)[0]).headers.get("location")
        require(page and macro not in page, f"the click led to {page}")


def check() -> str:
    with one_region() as cluster:
        return run_parts({name: lambda name=name: lands(cluster, name) for name in MACROS})


run(check)
