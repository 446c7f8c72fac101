# A store that restarted during every scrub never verified its newest blocks

A tester (a model) suspected it from reading. There is no script. Each start began at the first block, and 1 TiB takes 36 hours at the default rate.

**Fix.** The store writes `scrub-position` every six leases of a pass, and resumes there.

**Test.** `scrub_resumes_at_its_saved_position_after_a_restart`. **Cost.** One small file replacement a minute during a scrub.
