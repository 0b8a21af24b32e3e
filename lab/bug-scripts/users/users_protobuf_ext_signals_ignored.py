"""An opt-out in the IAB's `RegsExt` or `UserExt` must hold under the numbers of its openrtb-ext.proto (E12, X41, U8).

That file has them as the extensions 201 and 202. With --control they are in field 99, as in the IAB's later schema.
A 400 passes.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, new_id, shop, targeting

REGS_EXT, USER_EXT = (99, 99) if CONTROL else (201, 202)


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def field(number: int, value) -> bytes:
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    data = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(data)) + data


SIGNALS = {
    "gdpr=1": field(14, field(REGS_EXT, field(1, 1))),
    "us_privacy=1YYN": field(14, field(REGS_EXT, field(2, "1YYN"))),
    "gpc=1": field(14, field(REGS_EXT, field(3, "1"))),
    "a TC string without consent": field(6, field(USER_EXT, field(1, "CPXxRfAPXxRfAAfKABENB-CgAAAAAAAAAAYgAAAAAAAA"))),
}


def check() -> str:
    with shop() as s:
        s.found()
        fleet, user = s.fleet, new_id()
        fleet.create(targeting("again", "visitors"))
        s.upload("visitors", [user])

        def bids(signal: bytes) -> bool:
            imp = field(1, "1") + field(2, field(1, 300) + field(2, 250))
            body = field(1, new_id()) + field(2, imp) + field(3, field(3, "again.example"))
            body += field(5, field(20, user)) + field(8, 500) + signal
            url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
            time.sleep(0.01)
            return fleet.client.call("POST", url, body, {"Content-Type": "application/x-protobuf"}).status == 200

        require(eventually(lambda: bids(b""), 30), "set-up: no bid without a signal")
        counts = {name: sum(bids(signal) for _ in range(20)) for name, signal in SIGNALS.items()}
        require(not any(counts.values()), f"retargeting bids in 20 requests with each signal: {counts}")
        return "no request with an opt-out was retargeted"


run(check)
