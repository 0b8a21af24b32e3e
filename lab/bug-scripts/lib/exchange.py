"""Plays an exchange, keeps its own books, and compares them with the ledger's."""

import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from decimal import Decimal
from functools import partial
from urllib.parse import urljoin

from .check import Failure, Json, eventually, in_parallel, require
from .client import JSON, Call, path_and_query
from .cluster import TRY_AGAIN, Cluster, Node
from .fixtures import request

PRICE_MACRO = "${AUCTION_PRICE}"
FIRST_BID_S = 20
RETRY_S = 120
MOST_TRAFFIC_S = 600


@dataclass(frozen=True)
class Bid:
    id: str
    campaign: str
    cpm: Decimal
    fields: Json

    @property
    def cost(self) -> Decimal:
        return self.cpm / 1000

    def notice(self, price: str | None = None) -> str:
        """The path and query of its win notice, by default at the price bid."""
        require(PRICE_MACRO in self.fields.get("burl", ""), f"bid {self.id} has no burl with {PRICE_MACRO}")
        return path_and_query(self.fields["burl"].replace(PRICE_MACRO, f"{self.cpm:f}" if price is None else price))


@dataclass(frozen=True)
class Auction:
    bidder: Node
    campaign: str  # the one that the request was meant for
    call: Call
    bids: list[Bid]


def bids_in(call: Call) -> list[Bid]:
    if call.status != 200:
        return []
    seats = call.json().get("seatbid", [])
    return [Bid(bid["id"], bid["cid"], Decimal(bid["price"]), bid) for seat in seats for bid in seat["bid"]]


def total(bids: Sequence[Bid]) -> Decimal:
    return sum((bid.cost for bid in bids), Decimal(0))


class Exchange:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.auctions: list[Auction] = []
        self._acknowledged: dict[str, Bid] = {}
        self._notices = ThreadPoolExecutor(192)
        self._unsettled: list[Future[None]] = []

    def bids(self, campaign: str) -> list[Bid]:
        return [bid for auction in self.auctions for bid in auction.bids if bid.campaign == campaign]

    def wins(self, campaign: str | None = None) -> list[Bid]:
        """The bids whose `bill` has been acknowledged."""
        return [bid for bid in list(self._acknowledged.values()) if campaign in (None, bid.campaign)]

    def ask(self, bidder: Node, campaign: str, body: Json | None = None) -> Auction:
        call = self.cluster.client.call("POST", bidder.bid_url, json.dumps(body or request(campaign)).encode(), JSON)
        auction = Auction(bidder, campaign, call, bids_in(call))
        self.auctions.append(auction)
        return auction

    def get_bid(self, campaign: str, bidder: Node | None = None, seconds: float = FIRST_BID_S) -> Bid:
        """Asks that bidder, or any, until the campaign bids."""
        bids = eventually(lambda: self.ask(bidder or random.choice(self.cluster.bidders), campaign).bids, seconds)
        require(bids, f"{campaign} got no bid from {bidder.name if bidder else 'any bidder'} in {seconds} s")
        return bids[0]

    def warm_up(self, *campaigns: str) -> None:
        """Waits until every bidder bids for each of these campaigns."""
        for campaign in campaigns:
            in_parallel(partial(self.get_bid, campaign), self.cluster.bidders)

    def notify(self, bidder: Node, notice: str) -> Call:
        return self.cluster.client.call("GET", urljoin(bidder.bid_url, "/") + notice.lstrip("/"))

    def deliver(self, notice: str, region: str | None = None) -> None:
        """Sends a notice to that region, or any connected one, until it is acknowledged."""
        cluster, deadline = self.cluster, time.monotonic() + RETRY_S
        while True:
            bidders = (
                cluster.bidders_in(region) if region else [b for b in cluster.bidders if b.region != cluster.cut_off]
            )
            call = self.notify(random.choice(bidders), notice)
            if call.status not in TRY_AGAIN or time.monotonic() > deadline:
                return require(call.status == 204, f"a win notice was not acknowledged: {call}")
            time.sleep(0.25)

    def bill(self, bid: Bid, region: str | None = None) -> None:
        """Bills a bid at its full price, in the background."""

        def send() -> None:
            self.deliver(bid.notice(), region)
            self._acknowledged[bid.id] = bid

        self._unsettled.append(self._notices.submit(send))

    def settle(self) -> None:
        """Waits until everything billed has been acknowledged."""
        while self._unsettled:
            self._unsettled.pop().result()

    @contextmanager
    def traffic(
        self,
        campaigns: Sequence[str],
        rate: float,
        on_bid: Callable[[Bid], None] = lambda _: None,
        regions: Sequence[str] = (),
        threads: int = 32,
        tmax: int = 500,
    ) -> Iterator[None]:
        """Sends up to `rate` requests a second, to random bidders, while the block runs."""
        stop, period_s = threading.Event(), threads / rate

        def send(thread: int) -> None:
            due = time.monotonic() + thread / rate
            for _ in range(int(MOST_TRAFFIC_S / period_s)):
                if stop.wait(due - time.monotonic()):
                    return
                name = random.choice(campaigns)
                bidder = random.choice(self.cluster.bidders_in(*regions) if regions else self.cluster.bidders)
                for bid in self.ask(bidder, name, request(name, tmax=tmax)).bids:
                    on_bid(bid)
                due = max(due + period_s, time.monotonic())

        pool = ThreadPoolExecutor(threads)
        senders = [pool.submit(send, thread) for thread in range(threads)]
        try:
            yield
        except Failure:
            for task in senders + self._unsettled:  # an earlier failure in the background is the likelier cause
                if task.done():
                    task.result()
            raise
        finally:
            stop.set()
            pool.shutdown(wait=False)
        for sender in senders:
            sender.result()

    def audit(self, campaign: str) -> Decimal:
        """Requires the ledger to hold just the acknowledged wins, each once and in full. Returns the charge."""
        self.settle()
        won, lines, spend = self.wins(campaign), self.cluster.wins(campaign), self.cluster.spend(campaign)
        ids = [bid.id for auction in self.auctions for bid in auction.bids]
        ours, theirs = Counter(bid.id for bid in won), Counter(line["bid_id"] for line in lines)
        costs, charged = {bid.id: bid.cost for bid in won}, spend["charged"]
        require(len(ids) == len(set(ids)), f"{len(ids) - len(set(ids))} bid ids were used twice")
        require(won, f"{campaign}: no win was acknowledged")
        require(total(won) <= spend["budget"], f"{campaign}: ${total(won)} billed, over its ${spend['budget']} budget")
        require(
            ours == theirs,
            (
                f"{campaign}: of {len(won)} acknowledged wins /v1/wins lacks {(ours - theirs).total()}, "
                f"and it has {(theirs - ours).total()} too many"
            ),
        )
        require(spend["written_off"] == 0, f"{campaign}: ${spend['written_off']} was written off")
        require(charged == total(won), f"{campaign}: ${charged} charged for ${total(won)} billed")
        require(spend["wins"] == len(won), f"{campaign}: spend counts {spend['wins']} wins, not {len(won)}")
        for line in lines:
            exact = line["cost"] == line["charged"] == costs[line["bid_id"]] and line["written_off"] == 0
            require(exact, f"{campaign}: a ${costs[line['bid_id']]} win is listed as {line}")
        return total(won)
