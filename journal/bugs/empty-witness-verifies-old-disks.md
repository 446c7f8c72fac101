# An emptied store confirmed the log of servers on old disks

A model found it by reading. Two witnesses record a commit while the third is down. One of the two loses its disk, the other stops, and the servers start on old copies.
The empty and the outdated witness were a majority, so the servers served without that commit.

**Fix.** A witness without a record counts only if all have answered, or if most have none, as in a new cluster.

**Test.** `empty_witness_does_not_verify_servers_on_old_disks`. **Cost.** After a restart of most servers, with one witness emptied and another down, nothing is served until that one starts.
