"""`stat` returns the size of a running O_DIRECT append; `open` and `sendfile` on its node then return fewer bytes.

Usage: sendfile-after-open-misses-direct-append.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("history/sendfile-after-open-misses-append", "--direct")
