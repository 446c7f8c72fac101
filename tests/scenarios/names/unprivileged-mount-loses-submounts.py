"""On a mount that cannot read its callers' kernel stacks, a lookup during another node's rename detaches a submount."""

from fixture.isolation import run_variant

run_variant("names/remote-rename-detaches-mounts", "--hide-stacks")
