"""M37: `after=` with the last line's cursor later fetches only newer wins. 410 is for a cursor that could skip one.

The ledger has two shards and `win_retention: 1h`. A job follows one exchange's wins every ten minutes, and gets a new
line each time. The second shard's campaign wins only on another exchange. With --control the job has no filter.
The ledger's clocks run fast, so that two hours and a half take six minutes. Needs libfaketime.
"""

import json
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, deliver, environment, faketime, one_bid, set_fleet

SPEED = 25
POLLS = 15
POLL_MINUTES = 10
SNAPSHOTS = {"TAMBERLANE_JAVA_OPTS": "-Dtamberlane.snapshot-every-bytes=20000"}
FILTER = "" if CONTROL else "exchange=default&"


def check() -> str:
    options = ["--ledgers", "1", "--shards", "2", "--horizon", "4h"]
    with local_cluster(regions=1, rtt="0", window_s=10, options=options) as cluster:
        bidder, ledger = cluster.bidders[0], cluster.ledgers[0]
        set_fleet(cluster, win_retention="1h")
        names = [f"c{number}" for number in range(8)]
        cluster.create([campaign(name) for name in names])
        by_shard = {one_bid(cluster, bidder, name)["id"].partition("-")[0]: name for name in names}
        followed = [one_bid(cluster, bidder, by_shard["0"]) for _ in range(POLLS)]
        others = [one_bid(cluster, bidder, by_shard["1"], exchange="final-losses") for _ in range(POLLS)]
        cluster.kill(ledger)
        with environment(faketime(f"+0 x{SPEED}", monotonic_too=True) | SNAPSHOTS):
            cluster.start(ledger)

        cursor = ""
        for poll, (ours, other) in enumerate(zip(followed, others, strict=True)):
            deliver(cluster, bidder, ours, "1")
            deliver(cluster, bidder, other, "1")
            path = f"/v1/wins?{FILTER}after={cursor}"
            call = cluster.admin("GET", path)
            require(call.status != 410, f"poll {poll + 1}, with a cursor {POLL_MINUTES} minutes old: {call.text}")
            lines = [json.loads(line) for line in cluster.api("GET", path).body.splitlines()]
            require(ours["id"] in [line["bid_id"] for line in lines], f"poll {poll + 1} lacks the new win")
            cursor = lines[-1]["cursor"]
            time.sleep(POLL_MINUTES * 60 / SPEED)
        require(len(list(ledger.data_dir.rglob("kept-from-*"))) >= 2, "setup: not both shards' wins have expired")
        require(cluster.admin("GET", f"/v1/wins?{FILTER}after={cursor}").status == 200, "the last cursor was refused")
        return f"all {POLLS} polls went on from their cursor"


run(check)
