"""What a win must cost after its notices, for the record checkers.

The rules are those of docs/exchanges.md (Prices in notices, Multipliers), docs/finance.md (Corrections) and
docs/currencies.md (Wins).
"""

import itertools
import math
import re
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from typing import Any, NamedTuple

Json = dict[str, Any]
RANK = {"unpriced": 0, "uncounted": 1, "whole": 2}


class Said(NamedTuple):
    """The figures of one notice, or those of a win. Only a notice with both is `whole`, and settles its win."""

    kind: str
    price: Decimal | None
    number: Decimal | None


class Step(NamedTuple):
    notice: Said
    win: Said
    cost: int


def effect(bid: Json, notice: Json) -> Said | None:
    """What a win notice says, or None if it moves no money."""
    if notice.get("loss") or notice["price"] == "AUDIT" or bid["ask"]["test"]:
        return None
    price = Decimal(notice["price"]) if re.fullmatch(r"[\d.]+", notice["price"]) else None
    stated = str(bid["qty"]) if notice["qty"] is None else notice["qty"]
    number = Decimal(stated) if stated[0].isdigit() else None
    floor, first_price = Decimal(str(bid["floor"])), bid["ask"]["at"] == 1
    if price is None or price > 10**6:
        return Said("unpriced", None, number)
    if price == 0 or (first_price and price < min(floor, Decimal(bid["cpm"]) / 500)):
        return Said("unpriced", price, number)
    return Said("whole" if number else "uncounted", price, number)


def check_refusals(rule: Callable[..., object], bids: Iterable[Json], counted: int) -> None:
    """Only a win that is not on record is refused, and it counts once. Each notice must have its `effect`."""
    least = most = 0
    for bid in bids:
        wins = [notice for notice in bid["notices"] if notice["effect"]]
        refusals = [notice["t0"] for notice in wins if notice["status"] == 410]
        saved = min((notice["t1"] for notice in wins if notice["status"] == 204), default=math.inf)
        rule("M38 a repeat of an acknowledged win never gets 410", all(sent < saved for sent in refusals), bid["id"])
        if not bid["lines"]:
            least, most = least + bool(refusals), most + bool(wins)
    rule("M38 each refused win is counted once", least <= counted <= most, (least, counted, most))


class Terms:
    """A bid's price, multiplier and rate. Amounts are in billionths."""

    def __init__(self, bid: Json, rate: Decimal = Decimal(1)):
        self.cpm, self.qty, self.rate = Decimal(bid["cpm"]), Decimal(str(bid["qty"])), rate
        self.reserve = math.ceil(self.cpm * self.qty * rate * 10**6)

    def _share(self, amount: int, said: Said) -> int:
        return math.ceil(amount * (said.number or self.qty) / self.qty)

    def cost(self, said: Said) -> int:
        if said.price is None:
            return self._share(self.reserve, said)
        return math.ceil(said.price * (said.number or self.qty) * self.rate * 10**6)

    def bill(self, said: Said) -> int:
        """In the exchange's currency."""
        return math.ceil((self.cpm if said.price is None else said.price) * (said.number or self.qty) * 10**6)

    def limit(self, said: Said) -> int:
        """The bid for so many impressions, and no more than was reserved."""
        return min(self.reserve, self._share(self.reserve, said))

    def due(self, said: Said) -> int:
        return min(self.cost(said), self.limit(said))

    def counted(self, said: Said) -> int:
        """Against the budgets, where a doubted price counts for its whole bid."""
        return self.reserve if said.kind == "unpriced" else self.due(said)

    def joined(self, win: Said, notice: Said) -> Said:
        """A notice that says more of the price corrects the win, and any other can only bring its first multiplier."""
        if RANK[notice.kind] > RANK[win.kind]:
            return notice._replace(number=notice.number or win.number)
        kept = win._replace(number=win.number or notice.number)
        if win.kind == notice.kind == "unpriced":
            price = win.price if notice.price is None else notice.price
            return min(kept, Said("unpriced", price, notice.number or win.number), key=self.cost)
        return kept

    def steps(self, last: Step | None, notice: Said) -> set[Step]:
        """A joined price that is rounded up twice is read too, so that the rule which it breaks can be named."""
        win = self.joined(last.win, notice) if last else notice
        if last and win == last.win:
            return {Step(notice, win, last.cost)}
        twice = self.cost(win) if win == notice else self._share(self.cost(win._replace(number=None)), win)
        return {Step(notice, win, cost) for cost in (self.cost(win), twice)}


class Reading:
    """One order of a win's notices that gives the costs in its lines, and whether the rest of those lines fits it."""

    def __init__(self, terms: Terms, steps: tuple[Step, ...], lines: list[Json]):
        self.terms, self.steps, first, last = terms, steps, steps[0], steps[-1]
        self.charged, flags = sum(line["n"][1] for line in lines), lines[0]["flags"]
        self.uncovered = self._due(last) - self.charged
        self.within_bid = 0 <= self.charged <= self._due(last) and 0 <= lines[0]["n"][1] <= self._due(first)
        self.flags_above_bid = ("above_bid" in flags) == (first.cost > terms.limit(first.win))
        self.flags_unpriced = ("unpriced" in flags) == (first.win.kind == "unpriced")
        self.rounded_once = last.cost == terms.cost(last.win)
        self.is_settled = last.win.kind == "whole"
        self.is_joined = last.win not in [step.notice for step in steps]
        self.bill_error = abs(sum(Decimal(line["exchange_cost"]) for line in lines) * 10**9 - terms.bill(last.win))

    def _due(self, step: Step) -> int:
        return min(step.cost, self.terms.limit(step.win))

    def charges(self, notice: Said, may_be_overtaken: bool) -> bool:
        """Whether what was due after this timely notice is charged, but for what a later one took off."""
        since = list(itertools.dropwhile(lambda step: step.notice != notice, self.steps)) or [self.steps[-1]]
        dues = [self._due(step) for step in since] + [self.terms.due(notice)] * may_be_overtaken
        return self.charged >= min(dues)


def readings(terms: Terms, effects: dict[Said, Json], lines: list[Json]) -> Iterator[Reading]:
    """Every order that fits the notices' times, and leaves out none that is `owed`."""
    costs = [cost for cost, _ in itertools.groupby(itertools.accumulate(line["n"][0] for line in lines))]

    def go(steps: tuple[Step, ...], at: int, left: frozenset[Said]) -> Iterator[Reading]:
        if at == len(costs) - 1 and not any(effects[notice]["owed"] for notice in left):
            yield Reading(terms, steps, lines)
        for notice in left:
            if not any(effects[other]["acked"] < effects[notice]["sent"] for other in left - {notice}):
                for step in terms.steps(steps[-1] if steps else None, notice):
                    place = at + (not steps or step.cost != steps[-1].cost)
                    if costs[place : place + 1] == [step.cost]:
                        yield from go(steps + (step,), place, left - {notice})

    return go((), -1, frozenset(effects))


def best_reading(
    choices: list[Terms],
    effects: dict[Said, Json],
    lines: list[Json],
    timely: list[tuple[Said, bool]],
    fits_fees: Callable[[Reading], object] = lambda _: True,
) -> Reading | None:
    """The one that breaks the fewest rules. A foreign bid may have been made at any of several rates."""

    def faults(r: Reading) -> tuple[object, ...]:
        held = [r.within_bid, r.flags_above_bid, r.flags_unpriced, *(r.charges(*each) for each in timely)]
        return held.count(False), r.uncovered, r.bill_error, not fits_fees(r), not r.rounded_once, r.terms.reserve

    return min((r for terms in choices for r in readings(terms, effects, lines)), key=faults, default=None)
