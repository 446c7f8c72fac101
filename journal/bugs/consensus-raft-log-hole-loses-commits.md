# One follower's overwritten Raft segment destroyed committed data on every store

A tester (a model) found it: `consensus/raft-log-hole-loses-commits` copies one log segment of a stopped follower over the next. The follower noticed
nothing, later led with an old state, and the stores dropped a third of the data.

**Cause.** A frame's checksum covered its offset but not its file, and loading checked only the first index. After the hole every batch was
skipped as a repeat, while the log position stayed current.

**Fix.** Entries must be consecutive when they are loaded and when they are applied; that also covers files of versions 1 and 2. From version 3 a
checksum is combined with the segment's number. A snapshot had the same weakness, since a frame of an earlier one was valid at the same offset, so
its checksums now depend on the chunks before them. A sector that fails two reads counts as corruption: the server copies the state instead of exiting
at every start.

A log whose whole tail is zeroed or cut still looks like a shorter log. That is an old disk, which the restart rule and the
[witnesses](operator-young-disk-copy-undetected.md) cover.

**Tests.** In `logmerge-raft`: `segment_with_the_frames_of_another_is_corrupt`, `snapshot_with_a_frame_of_an_earlier_one_is_corrupt` and
`file_with_an_unreadable_sector_is_replaced_from_the_other_servers`. **Cost.** A second checksum over each snapshot chunk.
