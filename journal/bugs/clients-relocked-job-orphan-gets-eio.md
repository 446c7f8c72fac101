# An orphan of a job that has locked a file again gets `EIO`

Script: `clients/relocked-job-orphan-gets-eio`, by a tester (a model). It is still open, and no fix was attempted.

**Cause.** It is a regression of the guard that follows a session's leader (`clients/lost-lock-session-orphan-overwrites`). `search_ancestors` goes from the orphan to that leader, which has the lost descriptor, and cannot find the process with the new lock.
It showed in 4 of 4 runs, and in 0 of 3 before that guard. The guard stays, since the old bug lost data.
