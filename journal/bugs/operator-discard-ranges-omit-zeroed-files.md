# `discard-lost-metadata` did not name files whose data became zeros

Script: `operator/discard-ranges-omit-zeroed-files`. Found by a tester (a model).

**How it showed.** The command printed `keys [65762.Inode, 65560.Data.0)`. The files with inodes 65536 to 65559 then read as zeros, and `fsck` named none.

**Cause.** The manual read such a range as inode numbers, but a group's metadata sorts before all of its data. The command also corrected those files' stored lengths silently, which removed the evidence for `fsck`.

**Fix.** It prints the inodes of each range, and each file that it corrects.

**Tests.** The script, and `inode_ranges_hold_exactly_the_inodes_with_a_key_between_the_bounds`. **Cost.** None.
