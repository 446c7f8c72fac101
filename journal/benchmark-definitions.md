# Benchmark definitions

## Files per second

One file is a create, a write, a rename and a delete, but files live up to 180 s. A 25 s `churn` run created 9,718 files and
deleted 3,146.

| Option | Problem |
|---|---|
| Count deletes | Reports a third of the work in that run |
| Shorten lifetimes in short runs | A file deleted before its commit writes nothing, so merging is not measured |
| Count creates, and run due deletes first | Right after 180 s of warm-up, too high before |
| Count all files, and include the time to remove the leftovers | The leftovers are removed without sharing |

The report gives the third with a steady-state flag, and the fourth beside it (388 and 327 files/s in that run).

## Flat backlog

The first rule compared the mean unmerged bytes of the two halves of any run with ten samples. The same 25 s run had a
periodic backlog (0.4 to 8.9 MiB, one round every 10 s), and was reported as growing by 1.22x because the halves cut the period at
different points. A verdict now needs 120 s.

## Checks that change the load

Reading every file before its delete and looking it up afterwards would add two path walks to the four of a file. One file in 101
gets both. For the rest, `rmdir` proves absence at no cost, and all leftovers are read after the timed phase.

## Several hosts

At 120,000 files/s, `churn` sends 48,000 handoff messages a second, so they go directly between hosts and not through host 0.
600 processes over loopback, on tmpfs on a shared 32-core machine, started 199,467 files in 5 s at `--rate 40000`, with 90 unstarted.
