# A list of 20 million ids can't be imported

**Found by** an independent tester, a model, with `stress_full_audience_import_times_out`.

**How it showed.** `audiences import` hung up after 60 s on a node that was still working, which ended the upload.

**Cause.** One limit covered the sending, the hashing and some 300 round trips of commits, whatever the file's size.

**Fix.** `AdminClient` allows each call a further second for each 100 kB of its body, which covers models and campaigns too. A frozen node is still left after 5 s, if there is another.

**Test.** Only the script, which is too long for CI.

**Cost.** A command waits longer for a fleet's only node, if that freezes with a large file.
