#!/usr/bin/env python3
"""docs/campaigns.md: the approval of an ad that was changed before format 8 is refused or stored, and never dropped.

At 996f03a2, a file changes an ad and says `pending`. The ledger then runs this build, and after the verdict the file
says `approved`, first without the campaign's version and then with it. With --control this build takes all the files,
and needs no version. OLD_RELEASE may name a built 996f03a2.
"""

from lib.check import require, run
from lib.cluster import NDJSON, json_lines
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release


def check() -> str:
    with fleet_folder() as fleet:

        def send(markup: str, status: str, **fields) -> int:
            row = campaign(
                "sale", creatives=[banner(markup=markup, exchanges={"default": {"status": status}})], **fields
            )
            return fleet.admin("PATCH", "/v1/campaigns", json_lines([row]), {"Content-Type": NDJSON}).status

        fleet.lay_out(ledgers=1, release=THIS_RELEASE if CONTROL else old_release(fleet.dir, "996f03a2"))
        (ledger,) = fleet.ledgers
        fleet.prepare(ledger, "init")
        fleet.start(ledger)
        send("<b>First</b>", "approved")
        send("<b>Second</b>", "pending")
        fleet.stop(ledger)
        ledger.release = THIS_RELEASE
        fleet.start(ledger)
        answer = send("<b>Second</b>", "approved")
        if not CONTROL:
            require(answer == 400, f"an approval that may be the old ad's got {answer}")
            answer = send("<b>Second</b>", "approved", version=fleet.api("GET", "/v1/campaigns/sale").json()["version"])
        status = fleet.api("GET", "/v1/campaigns/sale").json()["creatives"][0]["exchanges"]["default"]["status"]
        figure = f"the approval got {answer}, and the ad is {status}"
        require(status == "approved", figure)
        return figure


run(check)
