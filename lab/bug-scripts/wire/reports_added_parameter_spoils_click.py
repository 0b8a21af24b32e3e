"""A parameter that a page's script adds to a click's address must not change the page to which the click leads.

The added parameter may be dropped, or passed on in the destination's query. With --control none is added.
"""

from urllib.parse import quote, urlsplit

from lib.check import require, run
from lib.reports_common import CONTROL, leads_to, region, served, tagged

ADDED = "visitor=12.ab"


def check() -> str:
    with region() as cluster:
        cluster.create([tagged("shop")])
        _, prefix, _ = served(cluster, "shop")
        faults = []
        for page, place in (
            ("https://acme.example/sale", "last"),
            ("https://shop.acme.example", "last"),
            ("https://acme.example/sale", "first"),
        ):
            url = prefix + quote(page, safe="")
            if not CONTROL:
                url = f"{url}&{ADDED}" if place == "last" else url.replace("?", f"?{ADDED}&", 1)
            got = leads_to(cluster, url)
            if urlsplit(got)._replace(query="").geturl().rstrip("/") != page:
                faults.append(f"with it {place}, a click for {page} leads to {got}")
        require(not faults, "a parameter was added: " + "; ".join(faults))
        return "all three clicks lead to their pages"


run(check)
