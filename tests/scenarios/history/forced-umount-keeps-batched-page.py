"""After `umount -f`, a page that waits in another CPU's LRU batch keeps old data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
A real-time process occupies the core that has read the file, so that nothing drains its batch. --control leaves that out.
"""

from fixture.isolation import run_variant

run_variant("history/forced-umount-large-mapping-keeps-old-data", "--occupy-core")
