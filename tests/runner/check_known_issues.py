#!/usr/bin/env python3
"""Checks that known-issues.md and expected-failures.txt name the same scenarios, and that those exist."""

import re
import sys

from catalog import ROOT, list_scenarios, read_expected_failures

scenarios = set(list_scenarios())
area_pattern = "|".join({name.partition("/")[0] for name in scenarios})
known_issues = set(
    re.findall(rf"`((?:{area_pattern})/[\w-]+)`", (ROOT / "docs/using/known-issues.md").read_text())
)
expected_failures = {name.partition("@")[0] for name in read_expected_failures()}
if names := sorted(known_issues ^ expected_failures):
    sys.exit(f"expected-failures.txt and known-issues.md differ (names={names})")
if names := sorted(expected_failures - scenarios):
    sys.exit(f"expected-failures.txt names scenarios that do not exist (names={names})")
