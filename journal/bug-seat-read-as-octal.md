# `seat: 0042` bid as the seat 34

**Found by** an independent tester, which was a model, with `auction_seat_read_as_octal`.

**Cause.** YAML reads that as an octal number, and the setting printed the number. `0x1F`, `1_000`, `1.10` and `no` changed in the same way, in any setting.

**Fix.** A whole number or a flag that is not in its plain form stays the text that was written, and decimals keep their zeros. That at first refused `final_losses: yes`, which had worked, so flags now read those words themselves.

**Tests.** `FleetConfigTest.anIdWithoutQuotesStaysAsItIsWritten`, in which five of six cases failed first.

**Cost.** In `bid_ext`, `0123` and `yes` now go out as strings.

**What the fix missed and broke.** A second tester, also a model, found that `7301e45` still changed, and that `version: 1.0` and `http_port: 61_999` were now refused (`config_ids_like_decimals`). A decimal now keeps its text beside its value, and a number is read in any of YAML's forms. Eight new cases failed first.
