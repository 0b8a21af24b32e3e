# An overloaded thread answers in time again

This changes [the rule for overload](overload-slope.md) in three ways: it withholds later, keeps a lasting queue short, and saves more time for a swell.

If a refusal costs 0.375 of an answer, answering all of 2.3 times capacity leaves 22% of the time for bids. So no rule both does that and keeps two fifths for bids. We now keep the first, since the brief asks for an answer in time, and the floor is about a fifth.
