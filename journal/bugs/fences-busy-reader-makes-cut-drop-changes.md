# Many reads during a cut made the replay drop changes

Script: `fences/busy-reader-makes-cut-drop-changes`. Found by a tester (a model).

**How it shows.** After 120,000 reads of unchanged files, a rename was dropped although the other node had only listed a directory.

**Cause.** Past twice `dirty_limit`, the log replaced answers by a step that counted as changed.

**Fix.** No answer is omitted. At that size, operations wait for the commit. `reads_wait_while_the_log_is_full_and_repeated_answers_take_no_space` replaces the test of the omission.

**Test.** The script.

**Cost.** While a commit cannot finish, a node's reads now stop after that many answers.
