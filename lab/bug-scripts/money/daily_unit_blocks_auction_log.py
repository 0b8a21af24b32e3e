"""Under the shipped systemd unit, a bidder can't write to the `auction_log.dir` that the manual gives, and logs
nothing.

The script takes that folder from docs/auction-log.md, and the writable ones from the unit. It lays them out under a
temporary root, and starts the bidder in a mount namespace of its own, where that root is read-only but for those, as
`ProtectSystem=strict` has it. It needs `unshare`. In the control nothing is read-only.
"""

import re
import shlex
import time
from pathlib import Path

from lib.agency import CONTROL, one_region
from lib.check import TAMBERLANE, child, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

BASES = {
    "StateDirectory": "/var/lib/",
    "LogsDirectory": "/var/log/",
    "CacheDirectory": "/var/cache/",
    "ReadWritePaths": "",
}


def check() -> str:
    unit = Path("deploy/systemd/tamberlane-bidder@.service").read_text()
    documented = re.search(r"auction_log: \{dir: ([^,}]+)", Path("docs/auction-log.md").read_text())[1]
    with one_region("--auction-log") as cluster:
        (bidder,) = cluster.bidders
        root = cluster.scratch / "root"
        writable = [
            Path(f"{root}{base}{path.lstrip('-+').replace('%i', bidder.name)}")
            for key, base in BASES.items()
            for paths in re.findall(rf"^{key}=(.*)", unit, re.M)
            for path in paths.split()
        ]
        for path in (root, *writable):
            path.mkdir(parents=True, exist_ok=True)
        argv = Path(f"/proc/{bidder.process.pid}/cmdline").read_text().rstrip("\0").split("\0")
        cluster.cli("cluster", "stop", bidder.name)
        fleet = cluster.dir / "fleet.yaml"
        text, changed = re.subn(r"\bdir: \"?auction-log\"?", f'dir: "{root}{documented}"', fleet.read_text())
        require(changed == 1, "set-up: the fleet file has no auction_log.dir")
        fleet.write_text(text)

        steps = [["mount", "--bind", path, path] for path in (root, *writable)]
        if "\nProtectSystem=strict" in unit and not CONTROL:
            steps.append(["mount", "-o", "remount,bind,ro", root])
        steps.append([TAMBERLANE, "config", "check", fleet])
        steps.append(["exec", TAMBERLANE, *argv[argv.index("bidder") :]])
        with child("unshare", "-rm", "sh", "-c", " && ".join(shlex.join(map(str, step)) for step in steps)) as process:
            cluster.create([campaign("sale")])
            exchange = Exchange(cluster)
            for _ in range(20):
                exchange.deliver(exchange.get_bid("sale", seconds=60).notice())
            time.sleep(1)
            ready = cluster.client.call("GET", f"{bidder.url}/readyz").status
            metrics = cluster.client.call("GET", f"{bidder.url}/metrics").text
            process.terminate()
            process.wait(40)
        dropped = re.search(r"^tamberlane_bidder_auction_log_dropped_lines_total\S* (\S+)", metrics, re.M)[1]
        files = list(root.rglob("*.jsonl.gz"))
        seen = f"20 bids and wins left {len(files)} files in {documented}; {dropped} lines dropped, /readyz {ready}"
        require(files, seen + ", and `config check` passed")
        return seen


run(check)
