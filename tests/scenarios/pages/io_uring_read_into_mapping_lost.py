"""An io_uring read into a shared mapping is lost."""

from fixture.isolation import run_variant

run_variant("pages/read_into_mapping_lost", "--io-uring")
