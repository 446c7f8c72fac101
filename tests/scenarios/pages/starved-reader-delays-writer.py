"""A reader that gets no CPU time delays another node's append for over an eighth of the lease.

Usage: starved-reader-delays-writer.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("pages/delayed-lseek-returns-unbounded-size", "--check-delay")
