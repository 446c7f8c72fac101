"""On an inode that its mount cannot refresh, access(2) can use an old mode, and open can be denied by one."""

from fixture.isolation import run_variant

run_variant("names/open-uses-old-mode", "--all-checks")
