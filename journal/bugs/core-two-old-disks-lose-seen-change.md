# Servers on old disks lost a change that another node had read

Scripts: `core/two-old-disks-lose-seen-change`, by a tester (a model), and `core/three-old-disks-lose-seen-change`, for the same loss with all five servers up.

**Cause.** An early release took effect when its commit applied. No store had recorded that entry, so none contradicted a log without it.

**Fix.** Locks pass to another client only when the witnesses have the commit: see [witnessed-releases](../witnessed-releases.md). The servers then wait for the current disk, or for a confirmed rollback.

**Tests.** Both scripts, and `no_client_sees_a_commit_before_the_witnesses_have_recorded_it`. The tester's script required the read to return while the stores were cut off, which is the defect.
It now reconnects them if the read waits for 2 s. The two lagging servers are stopped instead of cut off, so that they stay behind.

**Cost.** A round trip and a sync for each hand-off that forces a commit.
