# Readers got zeros past the end while another thread's `futimens` had no CPU time

A stress run by a developer (a model) found it: `pages/growing_files_after_pauses` failed 2 of 7 runs at four copies on three cores of a busy host. `pages/delayed-futimens-exposes-zeros` shows it at each attempt, and is the test.

**Cause.** The caller of a SETATTR lowers the unbounded size whenever it next runs. After an eighth of a lease, the mount assumed that it had, and answered a READ of the last page. Its padding was then data for every reader.

**Fix.** A reply that lowers the size does not count as applied after that timeout while its caller is runnable.

Wrong guess: that a late watchdog raised the size before it had dropped the pages. A build that ordered the two for each file, and gave the watchdog a nice value of -20, still failed 1 of 8 runs, and was discarded.

**Cost.** Reads of the last page wait until that caller runs.
