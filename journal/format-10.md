# Why these fixes have a format, and not a revision

A dozen fixes change what a log entry does. A revision starts as soon as a node that knows it leads, so the older nodes of a rolling fleet would exit, as happened with [revision 2](revision-2.md). A format starts only at `ledger upgrade`, so fleets of 0.3.0-beta.3 and 0.4.0-beta.2 roll while they bid, and can go back until then. The price is that they keep those bugs until the upgrade.

The format was opened first, with a constant for each rule that we foresaw, so that the fixes could be written side by side. Several more were added as they came. Raising the number broke only two tests, which had 9 and 92 written out. It also showed that a header such as 95 would now have passed for a known one, as it is below 102, so the revision is checked by itself.

**A later rule can't simply raise `Format.REVISION`.** A leader names its revision in each step of time, whatever the shard's format. So revision 3 would end the nodes of 0.4.0-beta.2 in a fleet that is still rolling at format 9. Either the leader names it only from format 10 on, or the rule takes format 11.
