"""On a mount that cannot read its callers' kernel stacks, link and inotify_add_watch fail on a file that is replaced."""

from fixture.isolation import run_variant

run_variant("names/replaced-file-false-errors", "--hide-stacks")
