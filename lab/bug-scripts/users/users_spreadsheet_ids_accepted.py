"""A list whose 19-digit ids a spreadsheet has rounded, to 1.23457E+18, must not silently replace a good one (U32, U33).

With --control the second list has the ids whole. A refusal that changes nothing passes.
"""

import random

from lib.check import require, run
from lib.users import CONTROL, blocking, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"))
        numbers = random.Random(1).sample(range(10**18, 9 * 10**18), 100)
        s.upload("buyers", list(map(str, numbers)))
        sheet = s.fleet.dir / "buyers.csv"
        sheet.write_text("User ID\r\n" + "".join(f"{n}\r\n" if CONTROL else f"{n:.5E}\r\n" for n in numbers))
        done = s.fleet.operate("audiences", "import", "buyers", sheet, must_succeed=False)
        s.until_ready("buyers")
        s.bid("shoes", new_id())
        unblocked = sum(bool(s.count("shoes", {"user": {"buyeruid": str(n)}}, 2)) for n in numbers)
        said = (done.stdout + done.stderr).split(".")[0]
        figures = f"the import exited {done.returncode} ({said}), and {unblocked} of 100 buyers get bids"
        require(unblocked == 0, figures)
        return figures


run(check)
