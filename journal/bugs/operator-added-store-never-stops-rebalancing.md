# After a small store is added, groups move back and forth while clients write

A tester (a model) found it with `operator/added-store-never-stops-rebalancing`: 43 placement changes in 45 s, so `status --wait` does not return until the writes stop. It needs uneven groups, and so small stores.

**Cause, from the code.** `find_byte_move` takes a store just below `overfull_fraction`, `find_count_move` refills it up to that fraction, and the next writes make it overfull again.

**Failed attempt.** In `is_allowed`, a move for the sake of group counts had to stay 0.025 of the capacity below that fraction. The script still failed 4 of 4 runs, with 30 to 34 changes, so that was dropped.

**Fix.** Both kinds of moves stopped at one threshold: the status showed two stores held at 60 to 62% while two were at 50%. Now an overfull store is emptied to 4 points below it, and moves by count stop there too. The failed attempt had only the second half.

**It came back**, in 1 of 3 whole runs under load at 850d008a. The moves had never stopped; the script passed when `status --wait` happened to find a long enough gap between them, after 7 to 20 placement changes in 10 runs.
One store holds large groups that fit nowhere else, just below the threshold. The client's overwrites, which live for seconds, pushed it over, and the planner moved the six or so groups that had them. The next overwrites landed in other groups of that store.

| Option | Outcome |
|---|---|
| Move only if the store's usage falls by the hysteresis | Not built: the churn here is about as large as the hysteresis |
| **Choose a group by the least size that it has had during the last lease** | Kept: 3 to 6 changes in 16 runs. New data now becomes a reason to move a group one lease later, which in 2 of those runs was after `status --wait` had returned |

A reviewer (a model) then saw that those sizes were compared with the mean of the current ones, so that a store whose groups all grew evenly could shed none. The mean is now of the lasting sizes too. During the first lease, when nothing has lasted yet, every group then qualifies: 20 runs had 7 to 12 changes, and all ended within 28 s.
