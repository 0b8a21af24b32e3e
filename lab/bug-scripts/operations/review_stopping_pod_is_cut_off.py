"""A bidder's pod must pass its readiness probe for as long as a balancer may send it connections (promise 3's notices).

kube-proxy forwards to a terminating pod only while that probe passes (KEP-1669), and under `externalTrafficPolicy:
Local` it drops the rest. This takes the probe from the shipped manifest, follows the manual with a `drain_notice` of 20
s, and measures how long after SIGTERM the probe has failed often enough. A `preStop` hook, or another policy, passes.
With --control no signal is sent.
"""

import re
import signal
import time
from pathlib import Path

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

NOTICE_S = 20


def check() -> str:
    manifests = Path("deploy/kubernetes/nodes.yaml").read_text()
    (pod,) = (each for each in manifests.split("---") if "kind: StatefulSet" in each and "args: [bidder" in each)
    if "preStop" in pod or "externalTrafficPolicy: Local" not in manifests:
        return "the manifests give the balancer time"
    probe = re.search(r"readinessProbe: (.*)", pod)[1]
    path = re.search(r"path: ([\w/]+)", probe)[1]
    period_s, threshold = (
        int(found[1]) if (found := re.search(rf"{name}: (\d+)", probe)) else usual
        for name, usual in (("periodSeconds", 10), ("failureThreshold", 3))
    )
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=1)
        fleet.settings["bidders"]["drain_notice"] = f"{NOTICE_S}s"
        fleet.save()
        fleet.create(campaign("shoes"))
        (bid,) = fleet.bids("shoes", 1)
        time.sleep(2)
        (bidder,) = fleet.bidders
        if not CONTROL:
            bidder.signal(signal.SIGTERM)
        began, failures = time.monotonic(), 0
        while failures < threshold and time.monotonic() - began < NOTICE_S - 3:
            time.sleep(period_s)
            failures = 0 if fleet.client.call("GET", bidder.url + path).status == 200 else failures + 1
        after_s = time.monotonic() - began
        status = fleet.notify(bid.notice(None))
        require(
            failures < threshold,
            (
                f"{path} had failed {threshold} times {after_s:.0f} s into a drain_notice of {NOTICE_S} s, "
                f"so kube-proxy would drop new connections while the bidder still takes wins ({status})"
            ),
        )
        return f"{path} passed for {after_s:.0f} s"


run(check)
