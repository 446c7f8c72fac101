# At the hard backlog limit, SIGKILL does not end `msync`

Open, with no attempt. A tester (a model) found it with `pages/killed-mapper-waits-for-backlog`. The process stays in `folio_wait_bit_common` until merging resumes. A store outage does not have that effect.

**Cause** (inferred). The mount answers the kernel's writeback only once it has credit for that change, and the kernel's wait for a writeback is not killable.
