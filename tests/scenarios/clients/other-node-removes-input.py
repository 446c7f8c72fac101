"""After a fence, another node removes the input of a lost copy."""

from fixture.isolation import run_variant

run_variant("clients/other-session-removes-input", "--other-node")
