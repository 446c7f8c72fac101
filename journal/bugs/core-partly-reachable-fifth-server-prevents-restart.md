# A server that reached only two others kept four from resuming

Script: `core/partly-reachable-fifth-server-prevents-restart`. Found by a tester (a model).

**Cause.** It had the most recent log and too few answers to coordinate. Those that reached it waited for it, and the others waited for them. One that had not restarted blocked them likewise.

**Fix.** A waiting server that has been blocked for 11 s leaves out the servers that block it, if the rest have a spare disk. See [server-restart-rule](../server-restart-rule.md#half-failed-servers).

**Tests.** The script, `four_servers_resume_whichever_of_them_the_fifth_reaches`, and the model's `four_of_five_servers_resume_beside_a_partial_partition`.

**Cost.** A coordinator that waits that long for another reason can be left out too, and then copies the state.
