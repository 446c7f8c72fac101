"""After a fence, the process that lost a closed copy stores over its input through a mapping."""

from fixture.isolation import run_variant

run_variant("clients/other-session-removes-input", "--same-process", "--mapping")
