"""While another mount namespace has the mount, umount waits for the servers once the lease has expired."""

from fixture.isolation import run_variant

run_variant("clients/umount-hangs-without-leader", "--delay")
