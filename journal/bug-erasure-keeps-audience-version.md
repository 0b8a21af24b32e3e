# An erasure leaves an audience's version as it was

**Found by** reading, and confirmed by an independent tester, a model.

**How it showed.** A program read an audience, a member was erased, and the program's upload with `If-Match` went through and listed the user again.

**Cause.** The version was the serial by which stores load lists, and an erasure reaches stores by another way.

**Fix.** An audience has a version of its own, which rises when it loses a member. Raising the serial would have had every region load the whole list again for each erasure.

**Test.** `UsersTest.anErasureChangesTheVersionOfEachAudienceThatLosesAMember`.

**Cost.** It waits for format 8, whose snapshots keep the version.
