"""A mount's periodic check for removed FIFOs fences a cut-off mount that has changed one, although no call waits for it.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control there is no FIFO.
"""

from fixture.isolation import IS_CONTROL, run_variant

# That script's --control leaves out the failover.
run_variant("consensus/failover-fences-unawaited-mount", "--control", *([] if IS_CONTROL else ["--fifo"]))
