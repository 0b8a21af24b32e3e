# One rule for overload

**Today** requests that can still get a bid come first, and everything else gets a ration of each turn (`Rations`). A connection whose request is too old is set aside unread, and
one such is served for every 12 fresh requests.

## The problem

`8187283` answered every request in order, and gave a 204 unread to those that were too old. At 1.8 times its capacity it kept 33–89% of its bids, and at three times 2%.

## The bound

Let a full request cost 1 and an unread no-bid cost *s*. If every request is answered at a load of *λ* times the capacity, the share of bids kept is (1 − *λs*) ÷ (1 − *s*).
The kernel's read and write make *s* the floor's cost over the bidder's, which was about 0.55 and rises with every gain in the auction.

| *s* | Bids kept at 1.3 | At 1.8 | None left at |
|---|---|---|---|
| 0.55 | 63% | 2% | 1.8 |
| 0.77, a request thread at 1.3 times the floor | 0% | 0% | 1.3 |

The 33–89% came only from a measured capacity well below the thread's limit. So no rule both answers everything in time and keeps the bids, and a faster bidder makes that worse.

## Options

| Option | Outcome |
|---|---|
| Answer all in order, and shed by age | What `8187283` did. No-bids are on time until the collapse, and the excess destroys the work that could have been done |
| Close the connections of the excess | Not built. A close and an accept cost more than a bid, and a handshake far more |
| **Leave the excess in the kernel, and answer it with a tenth of the time** | Chosen. Bids go on, and the excess is answered late |

Late no-bids make an exchange throttle its traffic, which is the right answer to a lasting excess. A passing queue needs no rule of its own: with few fresh requests the turns are short, and
each serves 32 old ones. The two kinds of queue, the half-second detector and the ranking of exchanges by their share of bids are gone. The ranking had never been measured.
