"""The tally that record_all_check.py and its parts share: how often each rule was judged, and what broke it."""

import math
from collections import Counter, defaultdict
from decimal import Decimal
from typing import Any

Json = dict[str, Any]
Log = dict[str, list[Json]]
INF = math.inf

judged: Counter[str] = Counter()
broken: dict[str, list[object]] = defaultdict(list)
figures: Counter[str] = Counter()


def rule(name: str, holds: Any, why: Any = "") -> Any:
    judged[name] += 1
    if not holds:
        broken[name].append(why() if callable(why) else why)
    return holds


def nanos(text: str | None) -> Any:
    return None if text is None else int(Decimal(text) * 10**9)


def worst(name: str, value: float) -> None:
    figures[name] = round(max(figures.get(name, -INF), value), 2)


def brief(call: Json) -> Json:
    return {
        k: round(v, 2) if isinstance(v, float) else v for k, v in call.items() if k not in ("k", "ts", "good", "bids")
    }
