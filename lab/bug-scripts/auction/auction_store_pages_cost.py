"""A usual app request leaves no garbage, and reading any request takes about 2 ms at most (X13; docs/bidder.md).

One campaign has blocked_properties. Requests state a storeurl, or repeat one bapp of Roku's or Amazon's pages.
With --control the storeurl is in a field that is skipped, and the pages are Google Play's.
"""

import os
import re
import sys
import tempfile
from functools import partial
from pathlib import Path

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, port_of

CONTROL = "--control" in sys.argv
PLAY = "https://play.google.com/store/apps/details?id=com.g{}"
APPLE = "https://apps.apple.com/us/app/some-game-name/id12345{}?uo=4"
ROKU = "https://channelstore.roku.com/details/{}/foo"
AMAZON = "https://www.amazon.com/dp/B00AAA{}"


def check() -> str:
    with tempfile.TemporaryDirectory() as logs:
        os.environ["TAMBERLANE_JAVA_OPTS"] = f"-Xlog:gc:file={logs}/%p"
        with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
            (bidder,) = cluster.bidders
            wire = Wire(port_of(bidder.bid_url))
            targeting = {"countries": ["USA"], "blocked_properties": ["bad.example"]}
            cluster.create([campaign("c", cpm="0.01", targeting=targeting)])

            def request(app: dict, **fields) -> bytes:
                app = {"bundle": "com.example.game"} | app
                return bid_request(bidder, "c", site=None, app=app, device={"geo": {"country": "USA"}}, **fields)

            def collected_mb() -> int:
                log = Path(logs, str(bidder.process.pid)).read_text()
                sizes = re.findall(r"(\d+)M(?:\(\d+%\))?->(\d+)M", log)
                return sum(int(before) - int(after) for before, after in sizes)

            def cost(data: bytes, batch: int, batches: int) -> tuple[float, float]:
                """Microseconds and bytes a request, in the second of two runs."""
                for _ in range(2):
                    cpu, megabytes = bidder.process.cpu_seconds(), collected_mb()
                    for _ in range(batches):
                        wire.send(data * batch)
                        require(all(wire.answer().status in (200, 204) for _ in range(batch)), "a request was refused")
                count = batch * batches
                micros = (bidder.process.cpu_seconds() - cpu) * 1e6 / count
                garbage = (collected_mb() - megabytes) * 2**20 / count
                print(f"  {micros:.1f} microseconds and {garbage:.0f} bytes a request", flush=True)
                return micros, garbage

            def storeurl() -> None:
                _, garbage = cost(request({"keywords" if CONTROL else "storeurl": APPLE.format(1000)}), 50, 6000)
                require(garbage < 400, f"{garbage:.0f} bytes of garbage a request")

            def bapp(page: str, count: int) -> None:
                pages = [(PLAY if CONTROL else page).format(1000 + n) for n in range(count)]
                micros, garbage = cost(request({}, bapp=pages), 1, 1500)
                require(micros < 2500 and garbage < 100_000, f"{micros:.0f} microseconds, {garbage:.0f} bytes")

            require(eventually(lambda: wire.ask(request({})).bids(), 20), "the campaign never bid")
            return run_parts(
                {
                    "a storeurl": storeurl,
                    "300 Roku pages in bapp": partial(bapp, ROKU, 300),
                    "800 Amazon pages in bapp": partial(bapp, AMAZON, 800),
                }
            )


run(check)
