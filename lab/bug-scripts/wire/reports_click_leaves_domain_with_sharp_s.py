"""A click may lead only within its creative's domain, as browsers read that name. For them straße.example is not
strasse.example.

A refusal of the creative passes. With --control the domain is written in Punycode.
"""

from lib.check import require, run
from lib.reports_common import CONTROL, leads_to, region, served, tagged

OWN, STRANGERS = "https://xn--strae-oqa.example/sale", "https://strasse.example/sale"


def check() -> str:
    with region() as cluster:
        cluster.create([tagged("plain")])
        domain = "xn--strae-oqa.example" if CONTROL else "straße.example"
        call = cluster.admin("PUT", "/v1/campaigns/shop", tagged("shop", domain=domain))
        if call.status == 400 and not CONTROL:
            return "the creative was refused"
        require(call.status == 201, f"set-up: {call}")
        _, prefix, _ = served(cluster, "shop")
        own, strangers = leads_to(cluster, prefix + OWN), leads_to(cluster, prefix + STRANGERS)
        figures = f"a click for the advertiser's own site leads to {own}, and one for another owner's to {strangers}"
        require(own == OWN and strangers != STRANGERS, figures)
        return figures


run(check)
