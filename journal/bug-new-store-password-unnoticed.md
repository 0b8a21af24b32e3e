# A store's new password is not noticed, and capped bids stop at the next broken connection

**Found by** an independent tester, a model.

**Promise.** Nodes notice a change to the file or to a secret within a second or two (`docs/configuration.md`). That page's table leaves everything unlisted to the next start, so this may follow its letter. But the nodes do follow `profile_store` while they run.

**How it showed.** The store took both passwords, `password_file` got the new one, and 8 s later the store dropped the old. Bids went on, so the rotation looked done. Once the connections were closed, none of 40 requests got a capped bid, 18 s later. With a blank line added to the fleet file too, all 40 did. The script is `users_new_store_password_unnoticed`.

**Cause.** `ConfigWatch.contents` watches the files of `FleetConfig.secretsOf`, which leaves out the store's password.

**Relatives.** `bug-check-passes-missing-store-files.md`.

**Fix.** `ConfigWatch` watches every store's password file. It does not require them, as it does a role's secrets, since a machine has only its own region's.

**Test.** The script.

**Cost.** None.
