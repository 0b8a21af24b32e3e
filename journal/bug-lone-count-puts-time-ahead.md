# One machine's count put the ledger's time 9 s ahead

**Found by** the simulator, on seed 50217079128495: "the ledger's wall time is 9366 ms ahead". A day could then open that much early, though only one clock had ever been wrong.

**Trace.** We printed every replica's count and wall clock at each report.

1. All five machines had booted. When their clocks were believed, `ledger-3` was 9.5 s ahead. That is within the 10 s by which clocks count as agreeing, so its count began there.
2. Its clock was corrected. A count falls to its wall clock only after 10 s of steady reports, and another outage came first.
3. Three other machines booted, and the fifth was silent, so that count was the only one.
4. A majority's wall clocks may hold a count back by 10 s, which was made for just this case, and worked once. At the next report the count was fresh and the others' clocks were a second old. They differed by 10,452 ms, so the count stood.

**Fix.** There are two causes, and either fix alone should mend this seed.

- The bound now allows for the 3 s that a report may be old. This is needed anyway, because a count follows a clock that stays 9 s ahead, by a millisecond a second.
- A machine that has booted counts from its own clock only as far as the books or a majority's clocks vouch for it. The bound is not enough: in a bare majority whose third clock is wrong again, nothing holds the count back.

**Rejected.** Letting the count fall without 10 s of steady reports would bring back [a time that stays behind](bug-time-stays-behind-after-boots.md). Capping a count at a founding or a restore too: the reports that set those may be read seconds apart, and the earlier ones would put the others behind.

**Tests.** `WrongClockTest` has a case for each cause, and `FailedSeedsTest` has the seed. All failed with the rule off. A change to the simulator can move the seed, so the cases are what lasts.

**Cost.** Format `HEEDED_CLOCKS`. A right clock's count may begin a report's journey behind, which it makes up by a millisecond a second.
