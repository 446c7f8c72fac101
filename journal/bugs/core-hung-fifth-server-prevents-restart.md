# A server with a hung disk kept four others from resuming

Script: `core/hung-fifth-server-prevents-restart`. Found by a tester (a model).

**Cause.** Probes need no disk, so the server counted as a voter. The others concluded that they could elect a leader, and started no formation.

**Fix.** A server whose oldest pending write is a lease old answers no probe, and sends none. Exiting was rejected: a stall of a shared array would end all servers, and a process in a hung write cannot exit.
See [server-restart-rule](../server-restart-rule.md#half-failed-servers).

**Tests.** The script, `four_servers_resume_beside_one_with_a_hung_disk`, and the model's `four_of_five_servers_resume_beside_a_hung_disk`.

**Cost.** A lock and a clock read for each write. `status` shows such a server as down.
