# Two directory renames cancelled each other for 45 s

A tester, a model, found it with `stress/concurrent-directory-renames-livelock`: two processes rename directories that a mount with a round trip of 0.7 s uses.
It is very probably the stall of `churn --observers` on 1,000 mounts, which was not run again.

## Cause

A retry lock whose users did not answer in 0.2 s assumed a dead one. If it delayed another lock, it cancelled its requests and started again as the youngest.
Two such locks, on one mount or on two, displaced each other until the interval, which grew by 1/64, exceeded the round trip.

## Fix

The lock now gives up only its position, and keeps its requests. When all users have answered or are fenced, it takes a new position and never gives that up.
So each lock is displaced at most once, whatever the latency, and from then on waits only for older moves.

Two options were rejected on paper. Doubling the interval keeps the cycle, and lets a dead user delay unrelated renames for seconds. Using the first acceptances at the new
position lets two retry locks accept each other, and each then waits for the other to end.

## Tests and cost

The script, and `retry_locks_that_wait_for_a_slow_user_do_not_displace_each_other`. A displaced rename asks its users twice. If a user dies between its two answers,
younger renames of the directories that the renaming mount uses wait for that user's fence.
