"""F17, R14, M35: a campaign can't be deleted until every day on which it bid is final.

A bidder makes ten bids of $1 and is killed. The campaign is archived, and deleted once it holds nothing. The wins then
come late, within the horizon. With --control the bidder lives.
"""

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL
from lib.orders import ONE_LEDGER, bids_of, bill, rows


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", window_s=5, options=ONE_LEDGER) as cluster:
        lost, other = cluster.bidders
        cluster.create([campaign("warm"), campaign("sale", "100000", "1000.00")])
        day = cluster.spend("sale")["day"]
        require(len(bids_of(cluster, "warm", 200, 20, lost)) == 200, "setup: no bids")
        require(eventually(lambda: cluster.spend("sale")["held"] > 100, 40), "setup: no standing bids")
        bids = bids_of(cluster, "sale", 10, 20, lost)
        if not CONTROL:
            cluster.kill(lost)
        cluster.api("PATCH", "/v1/campaigns/sale", {"status": "archived"})
        require(eventually(lambda: cluster.spend("sale")["held"] == 0, 90, 1), "setup: the bids did not lapse")
        deletion = cluster.admin("DELETE", "/v1/campaigns/sale").status
        bill(cluster, bids, other)
        written_off = sum(float(win.get("written_off", 0)) for win in rows(cluster, "/v1/wins"))
        today, dated = (
            [line["written_off"] for line in rows(cluster, f"/v1/spend?group_by=advertiser{dates}")]
            for dates in ("", f"&from={day}&to={day}")
        )
        figure = (
            f"on the day of its {len(bids)} bids the deletion got {deletion}, and ${written_off:.2f} was written off; "
            f"today's report shows write-offs of {today}, and with that date {dated}"
        )
        require(deletion == 409 and written_off == 0, figure)
        return figure


run(check)
