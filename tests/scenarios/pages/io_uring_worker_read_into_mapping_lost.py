"""A read into a shared mapping by a worker of io_uring is lost."""

from fixture.isolation import run_variant

run_variant("pages/read_into_mapping_lost", "--io-uring", "--worker")
