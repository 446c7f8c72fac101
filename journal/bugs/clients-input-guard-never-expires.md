# The guard of a lost change's inputs outlasts the session that lost it

Script and test: `clients/input-guard-never-expires`. Found by a tester (a model).

**Open.** `make` advances by one target each minute.

**Cause.** A regression from [the timeout for each input](clients-other-session-expires-removal-guard.md). Only the loser's session, which has ended, can end them all.

**Partial fix.** They end 10 minutes after the first refusal on any, which `refusal_starts_the_timeout_of_its_input_and_the_limit_of_all` tests. An input then has only the guard of all files.

**Failed attempt.** A `syncfs` in any session ended them. That [lost data](clients-other-session-syncfs-ends-input-guard.md), and is undone.

| Other option | Why it was not built |
|---|---|
| That `syncfs` counts once the loser's session has no process | In `setsid -w cp a b && JOB && rm a` that session has ended too, so the same data would be lost |
| One minute for all inputs | An unrelated refusal on one input would end the guard of the others while `JOB` runs |
| No inputs if the lost change wrote no data | It would pass the script, whose job runs `touch`, but not one that runs `echo`. Copies of empty files would lose their guard |
