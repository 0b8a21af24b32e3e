"""A backup of two shards holds each at another moment, so the restored ledger bids a price that nobody ever set.

The campaign bids $2 times its model's factor of 1. While `ledger backup` fetches the first shard's 25 MB of wins over
a link of 2 MB/s, the buyer lowers the factor to 0.1 and then raises `bid_cpm` to $20, so that the bid is never over
$2. The backup is then restored. With --control the two edits come after the backup has ended.
"""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder
from lib.orders import name_in
from lib.ops_common import say, win_log_bytes, win_until

BYTES_A_SECOND = 2e6


def slow_link(port: int, has_begun: threading.Event) -> str:
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, target) -> None:
        passed = 0
        with suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
                time.sleep(len(data) / BYTES_A_SECOND)
                if (passed := passed + len(data)) > 200_000:
                    has_begun.set()
            target.shutdown(socket.SHUT_WR)

    def serve() -> None:
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            far.connect(("127.0.0.1", port))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2, win_window="5s", horizon="60s")
        node, busy, shoes = fleet.ledgers[0], name_in(0, 2, "busy"), name_in(1, 2, "shoes")

        def set_factor(factor: str) -> None:
            (fleet.dir / "model.csv").write_text(f"property,factor\n{shoes}.example,{factor}\n")
            fleet.operate("models", "import", "shade", fleet.dir / "model.csv")

        set_factor("1")
        fleet.create(campaign(busy), campaign(shoes, cpm="2.00", bid_model="shade"))
        win_until(fleet, busy, lambda: win_log_bytes(fleet, node, 0) > 25e6)
        require(win_log_bytes(fleet, node, 0) > 25e6, "set-up: too few wins")
        before = fleet.bids(shoes, 1)[0].cpm

        has_begun, file = threading.Event(), fleet.dir / "backup.zip"
        options = "--url", slow_link(node.ports["http_port"], has_begun), "--token-file", fleet.dir / "secrets/token"
        backup = ThreadPoolExecutor().submit(fleet.cli, "ledger", "backup", file, *options)
        require(has_begun.wait(60), "set-up: the backup did not begin")
        if CONTROL:
            backup.result()
        rows = f"property,factor\n{shoes}.example,0.1\n".encode()
        fleet.api("PUT", "/v1/models/shade", rows, {"Content-Type": "text/csv"})
        time.sleep(1)
        fleet.api("PATCH", f"/v1/campaigns/{shoes}", {"bid_cpm": "20.00"})
        say(backup.result().stdout.strip())
        eventually(lambda: fleet.bids(shoes, 1)[0].cpm == before, 15)
        after = fleet.bids(shoes, 1)[0].cpm
        require(before == after == 2, f"set-up: the bids were {before} and {after}")

        fleet.restore(file)
        fleet.operate("bidding", "start")
        restored = fleet.bids(shoes, 1, seconds=90)[0].cpm
        stored = fleet.api("GET", f"/v1/campaigns/{shoes}").json()["bid_cpm"]
        seen = (
            f"the bid was ${before} before the two edits and ${after} after them; restored, it is ${restored}, with a"
            f" bid_cpm of {stored}"
        )
        require(restored <= 2, seen)
        return seen


run(check)
