# A failover during a rejoin made every later snapshot warn of a healthy mount

A tester (a model) found it with `fences/failover-at-rejoin-marks-snapshots-incomplete`, in 3 of 3 runs. The leader died between the registration and its answer.

**Cause and fix** are those of [any unanswered registration](history-unanswered-registration-stays-as-silent-client.md). **Test.** The script.
