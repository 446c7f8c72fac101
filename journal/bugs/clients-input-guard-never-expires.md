# The guard of a lost change's inputs had no end

Script and test: `clients/input-guard-never-expires`. Found by a tester (a model).

`make` advanced by one target each minute.

**Cause.** A regression from [the timeout for each input](clients-other-session-expires-removal-guard.md). Only the loser's session, which had ended, could end them all.

**Fix.** A `syncfs` in any session reports the loss and ends them. They also end 10 minutes after the first refusal on any, which `refusal_starts_the_timeout_of_its_input_and_the_limit_of_all` tests.

**Cost.** After either event, an input has only the guard of all files.
