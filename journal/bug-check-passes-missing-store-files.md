# `config check` passes a store whose password or authority can't be read

**Found by** an independent tester, a model.

**Promise.** `config check` loads all that the fleet file names, and fails on anything that nodes can't run with (O2).

**How it showed.** It exited 0 for a `profile_store` whose `password_file` did not exist, and for one whose `ca_file` held no certificate. A missing key of an exchange failed it. The script is `users_check_passes_missing_store_files`.

**Cause.** `FleetConfig.secretsOf` leaves out the store's password, and `FleetCheck` never reads its `ca_file`.

**Relatives.** `bug-new-store-password-unnoticed.md`. From reading, a reload takes such a file too, and closes a working connection for one that can't be opened.

**Fix.** The check loads both files. A node's machine needs only its own region's, so there a fault is an error if no region's store can be used, and otherwise a warning. On the authority's machine it is always an error.

**Test.** The script.

**Cost.** None.
