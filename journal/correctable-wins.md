# Wins whose price can still change

## What holds today

From format 5, a win that is unpriced, notified at zero or without its multiplier keeps the rest of its bid's money until its period closes. The money is held on the
bid's day, by `KeptMoney`. A higher price in time is paid from it. What a late price adds is paid from free money if that covers all of it, or else written off as late, which counts against the budgets.
`CorrectableWins` remembers every such win until the horizon.

## The problem

A zero released its bid's money, which was granted again. When the real price came, the shortfall was booked as above the bid, and that counts against no budget.
A $5 campaign whose wins were each notified at zero, and at $1 a minute later, was billed $300 in ten minutes. The books also remembered only the latest 100,000 wins that could change.
Of 150,000 zeros, 50,000 never got their price, and of 150,000 timely wins that a late repeat had overtaken, 50,000 stayed written off.

## Where the money waits

| Option | Outcome |
|---|---|
| Resolve only the charge, and let the rest lapse in the account | Not built, though it is three lines and claims cover it for free. An unpriced win takes all its money out of the account, and a zero after it must put that back. By then the account may be gone, or belong to tomorrow, whose budget may have no room |
| Charge the bid at once, and correct it downwards | Not built. A true zero would stay overcharged |
| **Hold it on the day, by period and account** | Chosen. Charged plus held money is the bid's amount through any order of notices, so no correction can break a budget or meet a cut |

At first a late price took whatever money was free. The check of the promises holds a late win to all or nothing, as the manual does, and found that.

Claims name an account and no bid, so both the account and the kept money honour one in full. A backlog can thus hold up to twice what it claims.

A zero that is forwarded after its day is final stands on the current day, and its price is written off there, as it would be had it come first.
Seeds 830170470447 and 830170911672 of `d0b02d8f` failed because the simulator expected the free money of the final day to pay. That check was wrong, but tracing it
showed a fault: the books paid such a price from the current day's budget when that had room. The check now demands that such a win is charged nothing,
which the old books fail on the second seed.

## What is remembered

An exchange may send every win unpriced first, or at zero. Those two states follow from the token, so each is a bit in a bitmap. Any other takes about 75 bytes by our estimate:
a million wins that were written off take 75 MB until the horizon. Searching the win log for them would take no memory, but live batches would wait for a disk.

## The other fixed counts

| Count | Now |
|---|---|
| 100,000 wins recorded past the horizon | Stays. A search that began before the oldest of them is refused and made again, so it costs time and never a wrong answer |
| 2,000 bidders with claims | Gone. The 2,001st had its timely wins written off. Claims expire after 30 s, which bounds them |
| 720 closings for each claimant | Dropped by age. Merging the oldest let a late win draw on a timely one's money |
| 100,000 keys of edits | Dropped by age alone. At 500 edits a second the ten minutes had been 200 s |
| 100 exchanges a day, 1,000 restores | Stay. Sums are exact past the first, and a notice from before the second is refused and counted |
