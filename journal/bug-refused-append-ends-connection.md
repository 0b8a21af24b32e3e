# A refused append could end the connection between two replicas

**Found by** one run of `FollowerTest.entriesNeedASyncOfTheLogsFolderAndHeartbeatsDoNot` on busy processors, which got "Header size exceeded max allowed size" in place of the disk's error.

**Cause.** Ratis puts the serialized exception in a header. We infer that the failure had the Raft thread's deep stack that time, which took it past the limit of 10 KB. All shards share the connection that this ends.

**Fix.** A failed append is answered with its message and no stack.

**Test.** That same test, which shows it only by chance. We have none that forces it.

**Cost.** The stack is logged at the debug level only.
