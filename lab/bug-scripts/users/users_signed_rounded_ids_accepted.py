"""A list of ids that were read as floats must be refused, also with a minus or with no plus (docs/users.md).

With --control the ids have the forms that the manual shows.
"""

from lib.check import require, run
from lib.users import CONTROL, shop

DAMAGED = ["1.23457E+18", "12345.0"] if CONTROL else ["-1.23457E+18", "-12345.0", "1.2345678901234568E18"]


def check() -> str:
    with shop() as s:
        s.lay_out()
        (ledger,) = s.fleet.ledgers
        s.fleet.prepare(ledger, "init")
        s.fleet.start(ledger)
        s.upload("buyers", ["-1234567890123456789"], wait=False)
        statuses = {each: s.try_upload("buyers", [each]).status for each in DAMAGED}
        taken = list(statuses.values()).count(200)
        seen = f"{taken} of {len(DAMAGED)} damaged lists replaced the good one: {statuses}"
        require(set(statuses.values()) == {400}, seen)
        return seen


run(check)
