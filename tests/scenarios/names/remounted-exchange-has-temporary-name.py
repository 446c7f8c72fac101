"""After `remount,ro`, getcwd returns a temporary name while another node exchanges two directories with submounts."""

from fixture.isolation import run_variant

run_variant("names/exchanged-mount-point-has-temporary-name", "--remount")
