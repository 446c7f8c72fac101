"""After a fence has lost the copy of a log, a touch of that log lets the job truncate it."""

from fixture.isolation import run_variant

run_variant("clients/append-ends-overwrite-guard", "--touch")
