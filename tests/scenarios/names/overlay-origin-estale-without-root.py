"""With index=on and only its lower layer on a mount that cannot read kernel stacks, an overlay's copied files fail with ESTALE."""

from fixture.isolation import run_variant

run_variant(
    "names/overlay-copied-file-estale-after-remount", "--hide-stacks", "--local-upper", "--options=index=on"
)
