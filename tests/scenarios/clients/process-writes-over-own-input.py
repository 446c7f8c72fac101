"""After a fence, the process that lost a closed copy writes over its input."""

from fixture.isolation import run_variant

run_variant("clients/other-session-removes-input", "--same-process", "--in-place")
