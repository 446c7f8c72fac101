# A scenario went on before its `SIGSTOP` had taken effect

A CI run failed in one scenario, whose name was not in the part of the output that was kept. It was one of 152. In about 3,000 further runs of those, `clients/close-hides-loss-with-local-locks` failed once:
its "stopped" mount committed a write and gave up its lock.

**Cause.** `kill` returns at once, and every thread runs on until one has been scheduled to dequeue the signal. The cluster tests' fixture waited for that, and the scenarios' did not.
[Another bug](history-forced-umount-keeps-batched-page.md) is the likelier cause of the failed CI run.

**Wrong guesses.** Load alone (no such failure at load averages up to 290), the CI's environment and path, and interference from the expected failures.

**Fix.** `send_signal` in `fixture/processes.py` waits until the signal is dequeued. `scripts/test-scenarios` repeats its failures at the end of its output.
