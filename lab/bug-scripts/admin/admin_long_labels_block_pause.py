"""A file that pauses 1,000 campaigns fails every time if they have long labels. The control's labels are short."""

import json

from lib.admin import CONTROL, await_bid, bids_of, one_region
from lib.check import require, run
from lib.fixtures import campaign

NAMES = [f"spring-sale-{n:04}" for n in range(1000)]
LABELS = [f"{n:02}" + "春" * (5 if CONTROL else 250) for n in range(20)]  # up to 20 of 255 characters are allowed


def check() -> str:
    with one_region() as cluster:
        for start in range(0, len(NAMES), 100):
            cluster.create([campaign(name, labels=LABELS) for name in NAMES[start:][:100]])
        await_bid(cluster, NAMES[0])
        file = cluster.scratch / "pause.csv"
        file.write_text("id,status\n" + "".join(f"{name},paused\n" for name in NAMES))
        done = cluster.cli("campaigns", "import", file, seconds=100, must_succeed=False)
        print(done.stdout, done.stderr)
        dead = [node.name for node in cluster.ledgers if not node.process.is_running()]
        require(not dead, f"a pause of {file.stat().st_size} bytes exited {done.returncode}, and ended {dead}")
        lines = cluster.api("GET", "/v1/campaigns?format=jsonl").body.splitlines()
        paused = sum(json.loads(line)["status"] == "paused" for line in lines)
        require(
            paused == len(NAMES),
            f"a pause of {file.stat().st_size} bytes exited {done.returncode} and paused {paused} of {len(NAMES)}; "
            f"{len(bids_of(cluster, NAMES[0]))} of 20 requests still got bids: {done.stderr[-120:]}",
        )
        return f"all {paused} campaigns were paused"


run(check)
