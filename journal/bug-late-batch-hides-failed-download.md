# A download that failed behind nginx could look whole

**Found by** one whole run of CI, in which `BehindNginxTest` got a clean 200 for a download of wins whose log was damaged. That code had not changed, and earlier runs had passed.

**Cause,** from reading. An answer to HTTP/1.0 is gathered in a file, and a download's batches are written by other threads. When the handler failed, the file was closed. A batch that came just after found no file, took that for a full disk, and started a 200 in chunks. If the refusal had not yet begun, it then ended that answer cleanly.

**Fix.** Once the answer is given up, a write fails, and the two steps share a lock. So either the 200 had begun, and the connection is dropped, or it never begins. `Http10BodyTest` failed first. The race itself was not reproduced.
