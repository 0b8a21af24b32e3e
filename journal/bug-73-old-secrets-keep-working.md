# Bug 73: a replaced token stayed valid, and an expired certificate resumed a link

**Found by** an independent tester, which was a model, with `review_reload_misses_change` and `outside_expired_certificate_resumes`.

**The token.** The watch compared dates and lengths, which files from a reproducible build keep. It now compares the bytes. `ConfigWatchTest.noticesASecretOfTheSameDateAndLength` failed first.

**The certificate.** A resumed TLS session never reaches the trust manager. A link now checks its peer's dates as it opens, however the handshake went. The script is its test.

**Not done.** An open link outlives its certificate, as the docs promise that none is dropped. Resumption on the Raft port was not tried.

**Cost.** A node reads its fleet file and secrets once a second.
