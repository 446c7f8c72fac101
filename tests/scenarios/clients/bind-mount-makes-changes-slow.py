"""A bind mount must not make each change wait for its commit."""

from fixture.isolation import run_variant

run_variant("clients/refused-remount-makes-changes-slow", "--bind")
