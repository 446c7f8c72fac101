# The append barrier covered only 1,024 files in an outage

Found by a tester (a model), in 2 of 2 runs. With 1,200 or 1,500 files open for reading and with `O_APPEND` under `ulimit -f`, a server outage still gave `SIGXFSZ`. With 900 it did not.

**Cause.** Each [append barrier](programs-append-gets-sigxfsz.md) occupied two threads, so `start_append_barrier` skipped every file past a limit.

**Open.** The barrier was removed, so this happens with any number of files. `programs/append-gets-sigxfsz` shows it.
