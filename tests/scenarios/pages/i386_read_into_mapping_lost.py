"""A 32-bit program's read into a shared mapping is lost. Needs gcc, and an x86-64 kernel that runs such programs."""

import os
import sys

from fixture.isolation import SKIPPED, run_variant

if not os.path.exists("/proc/sys/abi/vsyscall32"):
    sys.exit(SKIPPED)
run_variant("pages/read_into_mapping_lost", "--i386")
