# One fleet file, reloaded by polling

## The problem

Six hundred bidders come and go, keys must rotate with no win refused, and a mistake in the file should be found by its author and not by an outage.

## Choices

- **Read from a tree, not bound to records by Jackson.** Binding is less code for the plain fields. But its errors speak of Java types, and defaults, ranges and rules between
  settings need code anyway. A small `Setting` type that knows its own path gives `ledgers[3].region: 'europe' is not listed under regions` for every kind of mistake. Binding was not built.
- **Bidders are not listed.** A bidder takes its region from its name and its ports from a template, so adding one changes no other node.
- **Secrets are files, and fail on use.** The same fleet file then works on machines that hold only their role's secrets.
- **Polling, not SIGHUP or a watch service.** A few `stat` calls a second follow the symbolic links that secret managers swap, and need no step that an operator can forget on one
  of 600 machines. A refused file is tried again at each poll, because the usual cause is a secret that has not arrived yet.
- **`listen` is loopback unless set.** A node whose `host` is remote while it listens on loopback is an error in the file, since it would otherwise start and never be reached.

## A mistake in the first version

Reload took any valid file. But the obvious way to rotate a signing key is to overwrite its file, and that would have refused the win of every bid in flight, with
no warning until the 403s. A running bidder now refuses a new value under an id that it holds. A bidder that restarts cannot know the old value, so the alert on a refused
file is the only guard there.
