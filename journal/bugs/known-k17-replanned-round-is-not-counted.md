# The item count is not checked for a replanned round with intermediate trees

The manual states this limit. There is no script. The count is a second check on the planner and the merge window, so skipping it loses nothing unless one of those has a defect, and none is known.

An intermediate tree holds fewer items than its inputs, and how many of them lie in the spliced ranges is not recorded. So the counts of two plans cannot be added.

**Not changed.** Restarting such a round from its first key would restore the check, but a large backlog would then never retire under repeated failovers.
A fix needs intermediate tasks to count the items that they skip in spliced ranges.
