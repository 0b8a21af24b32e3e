# One node's 401 ends a stop, though a majority is in reach

**Found by** reading, as a relative of [a proxy's 502](bug-proxy-error-ends-stop.md).

**Cause.** Each node reads its tokens from its own fleet file, so a new token or a higher role reaches some nodes first. The commands and the console took any answer but a 503 for final. They ask all nodes after 0.15 s, and a 401 needs no commit, so the one node that lagged also won the race and cancelled the others' attempts. The console then signed its user out.

**Fix.** A 401 counts as that node's failure, and so does a 403 for too low a role. That 403 is the one without `Admin-Role`. A 403 about advertisers is still final.

| Question | Choice |
|---|---|
| Ask that node again? | A command does not, so a wrong token fails as soon as each node has answered once. The console treats an edit's denial as a 503 and repeats it for 3 s, which took less code. |
| A wrong token, and a frozen node | The command would have waited 60 s for it. After a denial it hangs up on a node that is silent for 5 s. |
| Signing in to the console | A read that its first node denies is final, so a mistyped token is reported at once and goes nowhere else. A user whose node lags must sign in at another. |
| A large file | It is sent only after a small read has found a node that knows the token. If that node then refuses the role, the file goes no further. |
| End the call once a majority has denied it | Rejected. One node that knows the token is enough to make the edit. |

**Tests.** Three cases in `FrozenNodeTest` and one in `ConsoleTest` failed first. Another checks the wrong token with a frozen node.

**Cost.** A token that is revoked at only some nodes keeps working for commands until the last has the new file. It did before too, for anyone who named that node. A wrong token's error now has one line for each node.
