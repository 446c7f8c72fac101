# A directory's times changed after its last writer had returned

A tester, a model, found it with `times/directory-time-changes-after-last-write`. `tar` of a finished output directory reported a change and exited with 1. 5523b82 did not have the bug.

## Cause

A directory's time may be read without a lock only while several other clients keep changing it. A writer counted as active for 100 ms after its last request or change,
so a `stat` within that time omitted the uncommitted changes.

## Fix

No past change shows that another will follow. A writer now counts only if it changes the directory after it has received a probe that was sent after the read arrived.
It holds the probe until its next change, or until 100 ms after its last one. Lock requests no longer count, since their operation may fail.

- Revoking all writers at every `stat` would break the promise that active writers need not commit.
- `reads_of_the_time_do_not_disturb_concurrent_writers` then failed. A wrong guess was that a commit hid the writers' last changes; those now count too. The slower reads had outlasted the writers.
- A writer that is itself waiting to read the time answers at once. Otherwise writers that read before each create would all wait 100 ms for each other.

The script and `time_is_exact_immediately_after_the_last_change` show it.

## Cost

- Each `stat` of a contended directory probes four writers, and waits for the next change of two. The first one after they stop takes up to 100 ms longer.
- Writers that read the time before each create, as mounts without root do, commit each create, in parallel. 20 simulated writers made 3,981 commits for 4,000 creates, and under 200 before.
