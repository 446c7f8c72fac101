"""After a fence, another node removes the input of a lost copy."""

from fixture.isolation import run_variant

run_variant("known/k13-other-session-removes-input", "--other-node")
