"""E30, E10, R24: a required DSA disclosure inside a `regs` or `regs.ext` that can't be read gets a bid with no
disclosure.
"""

import json

from lib.auction_cases import Case, check
from lib.fixtures import campaign, request

EXT = {"dsa": {"dsarequired": 2}}
SHAPES = {
    "regs.ext as JSON in a string": {"ext": json.dumps(EXT)},
    "regs.ext in a list": {"ext": [EXT]},
    "regs as JSON in a string": json.dumps({"ext": EXT}),
}
PLAIN = request("sale", regs={"ext": EXT})

check(
    [campaign("sale")],
    [Case(name, request("sale"), PLAIN, request("sale", regs=regs)) for name, regs in SHAPES.items()],
)
