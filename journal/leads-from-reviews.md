# Suspected faults that nobody has run

Models found these by reading, or saw them once while they tested something else. Those that the README lists are left out.

**Money and pacing**

- Money came back 43 to 49 s past its window while disks hung. The checker may have missed that outage.

**Dates**

- A second move after a move west of 24 hours or more may limit bids.
- A move east after a corrected leap may count the false date's spend against the next day too.

**The ledger**

- A node of commit b37adb33 passes over a restore's random number, and its books would then differ from its peers'. Both are at format 6, so nothing stops it. No release is affected.
- Brokers remember a wrong signing key for an hour, which may keep out right bidders on fresh disks.

**Input and balancers**

- HAProxy sent 13 of 5,035 large relayed bids late on busy processors, and 2 of 6,637 on quieter ones.

**Checks**

- The simulator's `EditCall` refuses a stalled edit that changes no limit, so a repeated pause is tried less.
- `auction_resume_bids_old_price` once had 2 of 48,623 bids at a price that was cut 5 s before, on starved processors. A second run had none.
