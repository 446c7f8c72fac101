"""After a fence, another login session removes the input of a lost copy."""

from fixture.isolation import run_variant

run_variant("known/k13-copy-then-remove-loses-both", "--new-session")
