# `merge wait` hung when a tree node was lost

Script: `operator/merge-wait-hangs-on-lost-node`. Found by a tester (a model).

**How it showed.** No output for 60 s, although `status` reported the lost block.

**Cause.** The command's progress loop waited for the round to retire before the check for lost blocks ran.

**Fix.** That loop also ends at a lost block.

**Test.** The script.

**Cost.** None.
