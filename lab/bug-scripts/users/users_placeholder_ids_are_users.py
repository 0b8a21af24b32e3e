"""A device id that is an unexpanded macro or `null` names nobody (U7, U13, U33, R24).

It must not hide the `buyeruid` of a blocked user, nor make a campaign that skips unknown users bid. With --control the
device id is all zeros.
"""

from lib.check import require, run
from lib.users import CONTROL, blocking, capped, new_id, shop

IDS = (
    ["00000000-0000-0000-0000-000000000000"]
    if CONTROL
    else ["[IFA]", "${DEVICE_ID}", "{{ifa}}", "%%IDFA%%", "null", "unknown", "-1", False]
)


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"), capped("once"), capped("anyone", unknown_users="bid"))
        s.upload("buyers", ["cookie-17"])
        for name in "shoes", "once", "anyone":
            s.bid(name, new_id())

        def person(ifa, cookie: str) -> dict:
            return {"device": {"ifa": ifa}, "user": {"buyeruid": cookie}}

        unblocked = [ifa for ifa in IDS if s.count("shoes", person(ifa, "cookie-17"), 10)]
        not_skipped = [ifa for ifa in IDS if s.count("once", {"device": {"ifa": ifa}}, 10)]
        for number, ifa in enumerate(IDS):
            s.win("anyone", person(ifa, f"first-{number}"))
        s.count("anyone", new_id(), 250)  # The wins count within 2 s.
        shut_out = [ifa for ifa in IDS if not s.count("anyone", person(ifa, "second"), 20)]
        figures = (
            f"of {len(IDS)} placeholders, {len(unblocked)} let a blocked buyeruid "
            f"get bids, {len(not_skipped)} get capped "
            f"bids with no other id, and with {len(shut_out)} one person's win caps another"
        )
        require(not unblocked + not_skipped + shut_out, f"{figures}: {unblocked or not_skipped or shut_out}")
        return figures


run(check)
