"""Makes many requests, and campaigns that tell them apart, out of a few samples."""

import json
import random
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import inputs

ODD_VALUES: list[Any] = [None, "", 0, 1, -1, 2.5, "1", "0.50", 1e3, True, False, [], {}, [[]], "x", "Ünï\n", 10**20]
ODD_BYTES = b'"\\,:{}[] \t\n0123456789.-+eEtfnu\x00\x1f\x7f\x80\xff'
CAMPAIGNS = 1000

# For each targeting list: the fields whose values it is drawn from, and the spelling that is sure to be accepted.
DOMAIN = r"([a-z0-9]+\.)+(com|net|org|de)"
CATEGORY = r"IAB([1-9]|1[0-9]|2[0-6])(-[1-4])?"
LISTS = {
    "countries": ("country", "USA|GBR|DEU|FRA|JPN|CAN|ITA|ESP"),
    "blocked_countries": ("country", "USA|GBR|DEU|FRA|JPN|CAN|ITA|ESP"),
    "regions": ("region", "[A-Z]{2}"),
    "cities": ("city", "[A-Za-z ]{3,}"),
    "operating_systems": ("os", "[A-Za-z]{3,}"),
    "properties": ("domain bundle", DOMAIN),
    "blocked_properties": ("domain", DOMAIN),
    "categories": ("cat pagecat", CATEGORY),
    "blocked_categories": ("cat pagecat", CATEGORY),
    "segments": ("segment.id", r"[\w-]+"),
    "blocked_segments": ("segment.id", r"[\w-]+"),
    "deals": ("deals.id", r"[\w-]+"),
}


def places(value: Any, path: str = "") -> Iterator[tuple[Any, Any, str]]:
    """Each value's container, its key or index there, and its path without indexes. Outer values come first."""
    items = value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else []
    for key, inner in list(items):
        inner_path = f"{path}.{key}" if isinstance(value, dict) else path
        yield value, key, inner_path
        yield from places(inner, inner_path)


def parse(body: bytes) -> Any:
    """None unless it is JSON."""
    try:
        return json.loads(body.decode("utf-8-sig", "surrogateescape"))
    except ValueError:
        return None


def shuffled(value: Any, dice: random.Random) -> Any:
    if isinstance(value, dict):
        return {key: shuffled(value[key], dice) for key in dice.sample(list(value), len(value))}
    return [shuffled(item, dice) for item in value] if isinstance(value, list) else value


def damaged(body: bytes, dice: random.Random) -> bytes:
    """With one byte replaced, added or lost, a piece lost or repeated, or the end cut off."""
    at = dice.randrange(len(body))
    byte = bytes([dice.choice(ODD_BYTES) if dice.random() < 0.8 else dice.randrange(256)])
    piece = dice.randrange(2, 40)
    added, end = dice.choice([(byte, at + 1), (byte, at + 1), (byte, at), (b"", at + 1), (b"", at + piece)])
    added, end = dice.choices([(added, end), (b"", max(0, at - piece)), (b"", len(body))], [18, 1, 1])[0]
    return body[:at] + added + body[end:]


class Variants:
    def __init__(self, bodies: list[bytes]) -> None:
        self.values: dict[str, list[Any]] = defaultdict(list)
        self.fields: dict[str, list[tuple[str, Any]]] = defaultdict(list)
        for body in bodies:
            for container, key, path in places(parse(body)):
                self.values[path].append(container[key])
                if isinstance(container, dict):
                    self.fields[path.rpartition(".")[0]].append((key, container[key]))

    def varied(self, body: bytes, dice: random.Random) -> bytes:
        """With a few values lost, odd, or taken from other samples, and written in another style."""
        request = parse(body)
        for _ in range(dice.randint(1, 4)):
            if not request:
                return body
            container, key, path = dice.choice(list(places(request)))
            others = self.fields[path.rpartition(".")[0]]
            choice = dice.random()
            if choice < 0.15:
                del container[key]
            elif choice < 0.4:
                container[key] = dice.choice([*ODD_VALUES, [container[key]], json.dumps(container[key])])
            elif isinstance(container, dict) and others:
                container.update([dice.choice(others)])
            request = json.loads(json.dumps(request))  # The pieces that were taken must not change.
        request = shuffled(request, dice) if dice.random() < 0.3 else request
        style = dice.choice([{"separators": (",", ":")}, {}, {"indent": "\t"}])
        text: str = json.dumps(request, **style)  # type: ignore[arg-type]
        return (text.replace("/", "\\/") if dice.random() < 0.3 else text).encode()

    def campaigns(self, exchange: str, dice: random.Random) -> Iterator[dict[str, Any]]:
        """Each has one creative and a few of the samples' values as rules. The narrower ones pay more."""
        lists = {name: self.texts(*source) for name, source in LISTS.items()}
        lists["device_types"] = ["mobile", "computer", "tv", "phone", "tablet"]
        domains, categories = self.texts("badv", DOMAIN), self.texts("bcat", CATEGORY)
        usable = [name for name, values in lists.items() if values]
        for index in range(CAMPAIGNS):
            names = dice.sample(usable, min(len(usable), dice.choice([0, 1, 1, 1, 1, 2, 2])))
            targeting = {name: [dice.choice(lists[name])] for name in names}
            narrowness = sum(0.3 if name.startswith("blocked") else 1 for name in names)
            creative = {
                **dice.choice(inputs.CREATIVES),
                "domain": dice.choice([*domains, "samples.example"]),
                "categories": [dice.choice([*categories, "IAB22-4"])],
                "attributes": dice.sample(range(1, 17), dice.randrange(2)),
            }
            cpm = 3 * (narrowness + dice.random())
            yield inputs.campaign(f"sample-{index}", cpm, {**targeting, "exchanges": [exchange]}, [creative])

    def texts(self, fields: str, spelling: str) -> list[str]:
        endings = tuple(f".{field}" for field in fields.split())
        found = (value for path, values in self.values.items() if path.endswith(endings) for value in values)
        return sorted({value for value in found if isinstance(value, str) and re.fullmatch(spelling, value)})
