"""A click within a day of its bid must reach its page, after a signing key was rotated as the runbook says.

The ad has no click id, so the runbook's 30 days for conversions do not apply. The fleet's windows are short, so the
wait is 25 s where the default is 7 hours. A refusal to remove the key passes, and so does a printed wait of a day or
more. With --control the old key stays in the fleet file.
"""

import re
import time
from datetime import datetime

from lib.admin import await_bid
from lib.check import TAMBERLANE, command, eventually, require, run
from lib.cluster import Cluster
from lib.fixtures import banner, campaign
from lib.small_cluster import CONTROL, small_cluster

PAGE = "https://acme.example/sale"
OLD_KEY = '  - id: 1\n    file: "secrets/signing-1"\n'


def edit(cluster: Cluster, old: str, new: str):
    """Makes one step of the runbook, and hands the file to the nodes only if keygen and check take it."""
    fleet, draft = cluster.dir / "fleet.yaml", cluster.dir / "fleet.draft"
    require(old in fleet.read_text(), f"set-up: the fleet file lacks {old!r}")
    draft.write_text(fleet.read_text().replace(old, new))
    keygen = command(TAMBERLANE, "config", "keygen", draft, must_succeed=False)
    if keygen.returncode or command(TAMBERLANE, "config", "check", draft, must_succeed=False).returncode:
        return None
    draft.rename(fleet)
    return keygen.stdout + keygen.stderr


def shows(cluster: Cluster, text: str) -> bool:
    return (
        f"tamberlane_bidder_signing_key{text}" in cluster.client.call("GET", cluster.bidders[0].url + "/metrics").text
    )


def check() -> str:
    with small_cluster("--horizon", "15s", window_s=10) as cluster:
        # `cluster up` has noted the default of six hours for key 1, so the ad is served under key 2.
        require(edit(cluster, "version: 1\n", "version: 1\nmax_billing_window: 10s\n") is not None, "set-up: refused")
        second, third = ("  - {id: %d, file: secrets/signing-%d}\n" % (n, n) for n in (2, 3))
        require(edit(cluster, OLD_KEY, OLD_KEY + second + third), "set-up: the new keys were refused")
        require(
            eventually(lambda: shows(cluster, '{id="2"}') and shows(cluster, '{id="3"}'), 20), "set-up: no new keys"
        )
        require(edit(cluster, "sign_with: 1", "sign_with: 2"), "set-up: key 2 was refused")
        require(eventually(lambda: shows(cluster, '{id="2"} 1'), 20), "set-up: key 2 does not sign")

        ad = banner(markup='<a href="${TAMBERLANE_CLICK_URL}">Sale</a>', click_url=PAGE)
        cluster.create([campaign("shoes", "100", creatives=[ad])])
        click = re.search('href="([^"]*)"', await_bid(cluster, "shoes").fields["adm"])[1]
        served = time.time()

        said = edit(cluster, "sign_with: 2", "sign_with: 3")
        until = re.search(r"\d{4}-\d\d-\d\dT[\d:]+Z", said or "")
        require(until, f"set-up: keygen printed no time: {said}")
        wait = datetime.fromisoformat(until[0]).timestamp() - time.time()
        if wait > 86_000:
            return f"the old key must stay until {until[0]}"
        require(wait < 60, f"set-up: the wait is {wait:.0f} s")
        time.sleep(max(0, wait) + 2)
        if not CONTROL:
            if edit(cluster, second, "") is None:
                return "the old key's removal was refused"
            time.sleep(4)

        answer = cluster.client.call("GET", click)
        counted = eventually(lambda: cluster.spend("shoes")["clicks"], 4)
        require(
            answer.headers.get("location") == PAGE and counted == 1,
            (
                f"a click {time.time() - served:.0f} s after its bid got"
                f" {answer.status} '{answer.headers.get('tamberlane-error', '')}', led to"
                f" {answer.headers.get('location')}, and counted {counted}"
            ),
        )
        return "the click reached its page and was counted"


run(check)
