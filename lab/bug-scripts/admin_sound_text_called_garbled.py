#!/usr/bin/env python3
"""A2, A20: a valid campaign is stored. Only garbled text is refused as garbled.

Each ad has ordinary typography: a no-break space or a dash before a pound, copyright or degree sign or an accent.
With --control those spaces and dashes are ASCII.
"""

import sys

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign

CONTROL = "--control" in sys.argv
TEXTS = ["Only\u00a0£5", "Sale\u2014£5 off", "Acme\u00a0© 2027", "Wash at 20\u00a0°C", "Livraison\u00a0à domicile"]


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("ready")])
        refusals = []
        for number, text in enumerate(TEXTS):
            words = text.replace("\u00a0", " ").replace("\u2014", "-") if CONTROL else text
            body = campaign(f"c{number}", creatives=[banner(markup=f'<a href="https://acme.example">{words}</a>')])
            call = cluster.admin("PUT", f"/v1/campaigns/c{number}", body)
            if call.status != 201:
                refusals.append(f"{call.status} {ascii(call.json()['detail'])}")
        require(not refusals, f"{len(refusals)} of {len(TEXTS)} sound ads were refused, as in {''.join(refusals[:1])}")
        return f"all {len(TEXTS)} ads were stored"


run(check)
