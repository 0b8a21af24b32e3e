"""UTF-8 that was read as Windows-1252 and saved again gets 400, in `advertiser` and in markup (A20).

Each text has a letter whose last two bytes show as two of ®, ™ and ©. With --control none has.
"""

from lib.check import require, run
from lib.fixtures import banner, campaign
from lib.fleet import CONTROL, fleet_folder

TEXTS = ["கடை", "சலுகை", "東京"] if CONTROL else ["மதுரை", "மீனா", "மாலை", "宮崎", "故宮"]


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.ledgers)
        fleet.create(*(campaign(f"sound-{number}", advertiser=text) for number, text in enumerate(TEXTS)))
        taken = []
        for number, text in enumerate(TEXTS):
            # Windows shows its five unassigned bytes as control characters.
            garbled = "".join(bytes([byte]).decode("cp1252", "ignore") or chr(byte) for byte in text.encode())
            places = {
                "advertiser": {"advertiser": garbled},
                "markup": {"creatives": [banner(markup=f"<b>{garbled}</b>")]},
            }
            for place, fields in places.items():
                call = fleet.admin("PUT", f"/v1/campaigns/{place}-{number}", campaign(f"{place}-{number}", **fields))
                require(call.status in (200, 201, 400), f"setup: {call}")
                taken += [f"{garbled} in {place}"] * (call.status != 400)
        figures = f"{len(taken)} of {2 * len(TEXTS)} garbled texts were stored: {', '.join(taken)}"
        require(not taken, figures)
        return figures


run(check)
