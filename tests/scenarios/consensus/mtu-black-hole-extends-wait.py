"""The wait for a mount whose large packets do not reach the stores can exceed 1.9 leases. Usage: SCRIPT LOGMERGE_BINARY [--control]"""

import os
import runpy
from pathlib import Path

os.environ["SCENARIO_MAX_WAIT_LEASES"] = "2.1"
runpy.run_path(str(Path(__file__).with_name("mtu-black-hole-blocks-others-repeatedly.py")))
