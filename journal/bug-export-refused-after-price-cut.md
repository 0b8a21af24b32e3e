# After a cut below `min_bid_cpm`, another fleet refuses the whole export

**Found by** an independent tester, a model.

**Promise.** An export imports back as it is, into another fleet too (A18). A cut of `bid_cpm` below `min_bid_cpm` is accepted (P14).

**How it showed.** One of three campaigns had a minimum of $1, and its price was cut to $0.80. A new fleet took none of the three, with "min_bid_cpm must not be more than bid_cpm". After a cut to $1.20 it took all. The script is `admin_export_refused_after_price_cut`.

**Cause.** `PricingJson.checkMinimum` allows such a minimum only beside a stored campaign that has it, and `PricingJson.write` exports it as stored.

**Relatives.** From reading: a copy of that campaign under a new id is refused too. `Flaws.firstRefused` treats stored bad entries in the same way.

**Suggested fix.** Accept the minimum with a warning in a row that has a `version`, since `bid_cpm` prevails anyway.

**State.** Open.
