"""E10, E12: a request that requires a DSA disclosure gets no bid from an ad that has none.

The IAB's `RegsExt` in field 201 requires one, and has `gpc` as a number. With --control `gpc` is text, as in the
schema. A 400 passes.
"""

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("plain"))

        def bids(regs: bytes) -> bool:
            imp = field(1, b"1") + field(2, field(1, 300) + field(2, 250))
            body = field(1, b"r") + field(2, imp) + field(3, field(3, b"plain.example")) + field(8, 500) + regs
            url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
            return bool(fleet.client.call("POST", url, body, {"Content-Type": "application/x-protobuf"}).status == 200)

        require(eventually(lambda: bids(b""), 30), "set-up: no bid without regs")
        ext = field(3, b"1" if CONTROL else 1) + field(4, field(1, 3))
        count = sum(bids(field(14, field(201, ext))) for _ in range(20))
        figure = f"{count} of 20 bids lack a required disclosure"
        require(count == 0, figure)
        return figure


run(check)
