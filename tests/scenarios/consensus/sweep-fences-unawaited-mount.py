"""Without a failover, a cut-off mount that has a removed file open is fenced although no call waits for it.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control it has no removed file open.
"""

from fixture.isolation import IS_CONTROL, run_variant

# That script's --control leaves out the failover.
run_variant("consensus/failover-fences-unawaited-mount", "--control", *([] if IS_CONTROL else ["--orphan"]))
