# After a fence, an unrelated name in an ancestor directory refuses a uid

Script: `clients/ancestor-stat-refuses-uid`. Found by a tester (a model) with `git add`, `realpath` and bash's `cd`.

**How it shows.** A job has uncommitted changes and calls `realpath`. During a fence, another node creates a sibling of its directory. The job's next change fails with `EIO`, until `logmerge resume`.

**Cause.** Those programs call `stat` on each ancestor. The reply has the directory's times, and the mount cannot tell whether the program uses them. So the replay finds a changed answer.

**Fix.** A replay is also clean if [no other node has seen](../unseen-replays.md) the absence of its changes. [Ignoring directory times lost data](../replay.md#directory-times-are-answers).

**Test.** The script.
