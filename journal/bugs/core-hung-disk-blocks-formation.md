# A disk that hung during a formation blocked every later one

Script: `core/hung-disk-blocks-formation`. Found by a tester (a model).

**Cause.** Its server reported that it was being activated, for as long as the write of the generation took. No server restarts or coordinates beside such a report.

**Fix.** [The same](core-hung-fifth-server-prevents-restart.md) as for a hung voter.

**Tests.** The script, and `four_servers_resume_if_the_disk_of_the_fifth_hangs_in_the_formation`. **Cost.** None beyond that fix.
