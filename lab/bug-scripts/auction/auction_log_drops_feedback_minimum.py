"""P46: a loss in Google's feedback gives `minimum_bid_to_win`, and its line in the auction log has no `min_to_win_cpm`.

With --control the same loss comes by `lurl`.
"""

from lib.auction import CONTROL, auction_log, one_bid, one_region, post, visit
from lib.check import require, run
from lib.fixtures import campaign, request


def check() -> str:
    with one_region(
        {"name": "google", "profile": "google", "report_losses": CONTROL}, options=["--auction-log"]
    ) as cluster:
        cluster.create([campaign("sale")])
        bid = one_bid(cluster, request("sale"), "google")
        if CONTROL:
            visit(cluster, bid["lurl"].replace("${AUCTION_LOSS}", "102").replace("${AUCTION_MIN_TO_WIN}", "2.5"))
        else:
            feedback = {"creative_status_code": 79, "minimum_bid_to_win": 2.5} | bid["ext"]
            post(cluster, request("other", ext={"bid_feedback": [feedback]}), "google")
        losses = [line for line in auction_log(cluster) if line["event"] == "loss" and line["bid_id"] == bid["id"]]
        require(losses, "set-up: the loss was not logged")
        require(
            losses[0].get("min_to_win_cpm") == "2.5",
            f"the least winning bid was 2.5, and the line has only {sorted(losses[0])}",
        )
        return "the line has min_to_win_cpm"


run(check)
