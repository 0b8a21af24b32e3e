"""What the ledger takes just after an outage is dated at its start, so an acknowledged member has already expired.

The region with one of three ledger nodes is cut off, a node of the other region freezes for 14 s, and the cut heals.
Users are then added to a live audience that keeps them for 15 s, and conversions are reported. A campaign blocks that
audience. It tries up to three times, as the links do not always come back in the same order. The control freezes no
node.
"""

import json
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime

from lib.check import eventually, require, run
from lib.exchange import Exchange
from lib.fixtures import banner, campaign, request
from lib.small_cluster import CONTROL, small_cluster
from lib.stress import many_bids

TTL_S = 15


@contextmanager
def every(seconds: float, job: Callable[[], None]) -> Iterator[None]:
    """Starts the job so often while the block runs, each time in a thread."""
    done = threading.Event()

    def start() -> None:
        while not done.wait(seconds):
            threading.Thread(target=job, daemon=True).start()

    threading.Thread(target=start, daemon=True).start()
    try:
        yield
    finally:
        done.set()


def check() -> str:
    with small_cluster("--ledgers", "3", "--profiles", regions=2, rtt="70-150") as cluster:
        home, other = cluster.regions
        cluster.api("PUT", "/v1/audiences/buyers", {"advertiser": "acme", "member_ttl": f"{TTL_S}s"})
        blocking = campaign("c", targeting={"properties": ["c.example"], "blocked_audiences": ["buyers"]})
        cluster.create([blocking, campaign("shop", creatives=[banner(markup="${TAMBERLANE_CLICK_ID}")])])
        exchange, bidder, bids = Exchange(cluster), cluster.bidders_in(home)[0], many_bids(cluster, "shop", 400)
        added, sent, judged = {}, {}, 0

        def gets_bid(user: str) -> bool:
            body = request("c", user={"buyeruid": user}, device={"geo": {"country": "USA"}})
            return bool(exchange.ask(bidder, "c", body).bids)

        def add() -> None:
            user = uuid.uuid4().hex
            call = cluster.admin("POST", "/v1/audiences/buyers/members", user.encode(), {"Content-Type": "text/plain"})
            if call.status == 200:
                added[user] = call

        def convert() -> None:
            bid = bids.pop()
            sent[bid.id] = time.time()
            exchange.notify(bidder, f"/conversion/{bid.fields['adm']}?value=10")

        for _ in range(3):
            require(eventually(lambda: gets_bid("a-stranger"), 30), "set-up: a stranger gets no bid")
            cluster.partition(other)
            time.sleep(3)
            at_home = [node for node in cluster.ledgers if node.region == home]
            with ExitStack() as outage:
                if not CONTROL:
                    outage.enter_context(at_home[1].frozen())
                time.sleep(14)
                with every(0.1, add), every(0.1, convert):
                    cluster.heal()
                    time.sleep(3)
                time.sleep(5)
                due = [
                    u
                    for u, call in list(added.items())
                    if call.answered + 5 < time.monotonic() < call.began + TTL_S - 3
                ]
                lost, judged = [user for user in due if gets_bid(user) or gets_bid(user)], judged + len(due)
            events = map(json.loads, cluster.api("GET", "/v1/events").body.splitlines())
            early = [sent[event["bid_id"]] - datetime.fromisoformat(event["time"]).timestamp() for event in events]
            require(
                not lost and max(early, default=0) < 5,
                (
                    f"{len(lost)} of {len(due)} blocked users got bids 5 to {TTL_S - 3} s after their additions were "
                    f"acknowledged, and {sum(each >= 5 for each in early)} conversions are dated up to "
                    f"{max(early, default=0):.1f} s before they were sent"
                ),
            )
            time.sleep(2)
        require(judged, "set-up: no addition was acknowledged in time")
        return f"none of {judged} blocked users got a bid, and no conversion is dated over {max(early):.1f} s early"


run(check)
