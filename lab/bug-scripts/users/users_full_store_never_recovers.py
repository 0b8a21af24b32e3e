"""A store that one list has filled must come back once that list is deleted (U41, U30, R37).

Redis has 12 MB and `noeviction`, as the manual asks. A list that does not fit is uploaded, and deleted again. With
--control the store has 500 MB.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, capped, filler, new_id, shop


def check() -> str:
    with shop() as s:
        store = s.redis("--maxmemory", "500mb" if CONTROL else "12mb", "--maxmemory-policy", "noeviction")
        s.found(store)
        s.fleet.create(capped("once"))
        s.bid("once", new_id())
        if s.try_upload("large", filler(400_000)).status == 200:
            time.sleep(15)
            s.fleet.api("DELETE", "/v1/audiences/large")
        keys, began = store("DBSIZE"), time.monotonic()
        back = eventually(lambda: s.count("once", new_id(), 20) > 10, 60)
        figures = (
            f"{time.monotonic() - began:.0f} s after the list was deleted, the "
            f"store has {store('DBSIZE')} of {keys} keys"
        )
        require(
            back,
            f"{figures}, and no capped campaign bids: "
            f"{s.fleet.client.call('GET', s.profiles.url + '/readyz').text[:90]}",
        )
        return f"{figures}, and the capped campaign bids"


run(check)
