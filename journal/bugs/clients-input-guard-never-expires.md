# The guard of a lost change's inputs outlasts the session that lost it

Script and test: `clients/input-guard-never-expires`. Found by a tester (a model).

**Open.** `make` advances by one target each minute.

**Cause.** A regression from [the timeout for each input](clients-other-session-expires-removal-guard.md). Only the loser's session, which has ended, can end them all.

**Partial fix.** They end 10 minutes after the first refusal on any, which `refusal_starts_the_timeout_of_its_input_and_the_limit_of_all` tests. An input then has only the guard of all files.

**Failed attempt.** A `syncfs` in any session ended them. That [lost data](clients-other-session-syncfs-ends-input-guard.md), and is undone. Not tried: allowing it only once the loser's session has no process.
