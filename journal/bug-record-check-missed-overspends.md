# The record's checker seemed to miss an overspend of 15%

**Found by** an independent tester, which was a model, with `record_doctor.py` on a record that crossed midnight. Another traced it.

**Causes.** The doctor added 15% of a budget to a campaign that had spent a quarter of it, which is no overspend. The checker had a real gap beside that: it judged each day by the highest budget of any day, so a raise after midnight excused the day before.

**Fix.** The checker holds each day to its own highest budget, and the doctor takes the first day, the last day and the total to 115%.

**Test.** On a record of 43,611 bids across a midnight, all 17 forgeries were caught. The rules for timely bills and for a bid at midnight have no forgery of their own.

**Cost.** None to the product.
