"""After a failover, the sweep of orphans fences a cut-off mount that has a removed file open."""

from fixture.isolation import run_variant

run_variant("consensus/failover-fences-unawaited-mount", "--orphan")
