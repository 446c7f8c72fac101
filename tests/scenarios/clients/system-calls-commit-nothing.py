"""`syncfs(2)` and `umount2(2)` succeed without a commit on some mounts."""

from fixture.isolation import run_variant

run_variant("clients/syncfs-and-umount-commit-nothing", "--system-calls")
