"""The cases of names/late-reply-starts-ttl that have no known issue on Linux 6.1. Usage: SCRIPT LOGMERGE [--control]"""

from fixture.isolation import run_variant

run_variant(
    "names/late-reply-starts-ttl",
    "revalidation, remote rmdir",
    "revalidation, remote rename",
    "attributes, remote chmod",
    "attributes, remote mkdir",
    "attributes, local mkdir",
    "local rmdir, remote lookup",
    "ACL, remote setxattr",
)
