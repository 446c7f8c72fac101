# The item count was not checked for a replanned round with intermediate trees

The manual stated this limit. The count is a second check on the planner and the merge window, and no defect of those is known.

**Cause.** An intermediate tree holds fewer items than its inputs, and how many of them lie in the spliced ranges is not recorded. So the counts of two plans cannot be added.

**Fix.** After such a plan, the leader counts the items of its input trees outside the spliced ranges. It reads only the nodes that are partly spliced.

**Rejected.** Restarting the round from its first key: a large backlog would never retire under repeated failovers.

**Test.** `replanned_round_with_intermediate_trees_that_skipped_an_item_does_not_retire`. **Cost.** Those reads before the round resumes (not measured), and one new Raft command.
