"""The crash of the leader restarts the wait for a dead client."""

from fixture.isolation import run_variant

run_variant("consensus/failover-extends-wait-for-dead-client", "--kill")
