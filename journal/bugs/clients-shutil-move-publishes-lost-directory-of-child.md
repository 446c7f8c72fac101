# After a fence, `shutil.move` copies a truncated output that another process wrote

Script and test: `clients/shutil-move-publishes-lost-directory-of-child`. Found by a tester (a model).

**Open.** The call fails with `EIO` only when it removes the source, so the truncated file has its final name. 465e3c4 fails too.

**Cause.** [The open after a refused rename](clients-shutil-move-publishes-lost-directory.md) fails only if that process or the directory itself has lost a change.

**No fix has been attempted.** Candidate: `report_guarded_removal` could record every refused rename. That adds false errors for unrelated processes, and the records need a limit.
