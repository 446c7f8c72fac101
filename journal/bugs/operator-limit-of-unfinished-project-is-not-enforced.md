# `quota set --project` did not enforce the limit of an unfinished project

A tester (a model) interrupted `quota set --path`, set a limit of 1 MiB by the project's id, and wrote 10 MB.

**Cause.** The usage of a project whose walk has not finished is unknown, and the leader counted that as zero. Only `--path` continued the walk.

**Fix.** `--project` continues it too, before it sets the limit.

**Test.** `operator/limit-of-unfinished-project-is-not-enforced`. **Cost.** That command can take as long as the walk.
