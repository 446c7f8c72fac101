# A `syncfs` in an unrelated session ended the guard of a lost change's inputs

Script and test: `clients/other-session-syncfs-ends-input-guard`. Found by a tester (a model).

The job then truncated the input of its lost copy without an error.

**Cause.** [The fix for the guard's duration](clients-input-guard-never-expires.md) let any session end it, although that call tells the job nothing.

**Fix.** That part is undone: only a `syncfs` in the session that lost the change ends the guard. **Cost.** That bug's false errors are back, for at most 10 minutes.
