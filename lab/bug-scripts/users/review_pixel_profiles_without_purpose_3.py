"""A pixel must not add a visitor to an audience if the TC string refuses purpose 3, the creation of profiles for ads.

The string consents to every other purpose. With --control it refuses purpose 4 in place of 3.
"""

import base64
import time

from lib.check import eventually, in_parallel, require, run
from lib.users import CONTROL, shop, targeting

VENDOR = 7


def segment(*fields: tuple[int, int]) -> str:
    bits = "".join(f"{value:0{width}b}" for value, width in fields)
    bits += "0" * (-len(bits) % 24)
    return base64.urlsafe_b64encode(int(bits, 2).to_bytes(len(bits) // 8, "big")).decode()


def tc_string(refused: int | None) -> str:
    now = int(time.time()) // 86_400 * 864_000
    purposes = sum(1 << (24 - purpose) for purpose in range(1, 12) if purpose != refused)
    vendors = [(VENDOR, 16), (0, 1), (1, VENDOR)]
    head = [(2, 6), (now, 36), (now, 36), (10, 12), (1, 12), (1, 6), (269, 12), (100, 12), (5, 6), (1, 1), (0, 13)]
    core = segment(*head, (purposes, 24), (0, 24), (0, 1), (196, 12), *vendors, (0, 16), (0, 1), (0, 12))
    return core + "." + segment((1, 3), *vendors)


def check() -> str:
    with shop() as s:
        s.lay_out(tcf_vendor_id=VENDOR)
        fleet = s.fleet
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        pixel = fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1d"}).json()[
            "pixel_url"
        ]
        fleet.create(targeting("again", "visitors"))
        s.until_ready("visitors")

        def visit(user: str, consent: str) -> None:
            fleet.client.call(
                "GET", f"{pixel}?gdpr=1&gdpr_consent={consent}", headers={"Cookie": f"tamberlane_id={user}"}
            )

        def on_another_site(user: str) -> dict:
            return {"user": {"buyeruid": user, "consent": tc_string(None)}, "regs": {"gdpr": 1}}

        refuser, consenter = "1a" * 16, "2b" * 16
        refused = 4 if CONTROL else 3
        visit(refuser, tc_string(refused))
        visit(consenter, tc_string(None))
        s.bid("again", on_another_site(consenter))
        eventually(lambda: s.audience("visitors")["members"] > 1, 3)
        members, bids = s.audience("visitors")["members"], s.count("again", on_another_site(refuser), 20)
        require(
            members == 1 and not bids,
            (
                f"a visitor who refused purpose {refused} was stored ({members} members), and retargeted in {bids} of"
                " 20 requests"
            ),
        )
        return f"the visitor who refused purpose {refused} was not added"


run(check)
