# Bug 74: nginx logged exchanges' keys, and an upgraded data folder stayed open

**Found by** an independent tester, which was a model, with `wire_nginx_logs_key` and `ops_upgraded_folder_stays_open`.

**nginx** adds the request line to every message that it logs for a request, and `crit` let through those of a worker that is out of files. Its server now logs only `emerg`. Messages outside a request still show at `crit`. The script is its test.

**The folder's** mode was set only when it was made. Every start now takes others' rights from it, and refuses to go on if it can't. A group's rights stay, as the launcher's umask leaves them too.
`NodeTest.closesADataFolderThatAnEarlierReleaseLeftOpen` failed first.

**Cost.** nginx no longer says that it is out of files for a request. A node on an open folder that it does not own needs a `chmod` first.
