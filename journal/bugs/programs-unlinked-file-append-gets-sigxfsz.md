# The orphan sweep killed a job that appended to its unlinked file

Found by a tester (a model) with `programs/unlinked-file-append-gets-sigxfsz`: `SIGXFSZ` after 2 to 7 s under `ulimit -f`.

The holder of a lock reports no opens, so the sweep took the orphan's exclusive lock, and that release made the kernel's size unbounded. The sweep now takes the shared lock first.
The holder reports its open when it downgrades, and keeps its size.

Test: the script. Cost: two more requests for each orphan that a sweep deletes.
