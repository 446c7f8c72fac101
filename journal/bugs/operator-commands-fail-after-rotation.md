# `status --wait` and a new mount failed right after `credentials rotate`

A tester, a model, reported it as a lead. The test is `operator/commands-fail-after-rotation`.

**Cause.** A new process has the new credentials at once, and a running server after up to a tenth of a lease. One refusal by every server was final.

**Fix.** Requests to the leader and a client's first connection retry a refusal for a quarter of a lease. Making `rotate` wait would delay the copy to the other machines, which must finish within a lease.

**Cost.** Wrong credentials or a wrong version are reported a quarter of a lease later.

Another tester saw `rotate` say only "repeat the command" if the credentials directory was missing. It now creates the directory, since lost credentials are a reason to run it. The test is `rotation_replaces_a_lost_directory_and_the_next_command_waits_for_the_servers`.
