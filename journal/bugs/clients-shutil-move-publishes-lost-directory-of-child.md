# After a fence, `shutil.move` copied a truncated output that another process had written

Script and test: `clients/shutil-move-publishes-lost-directory-of-child`. Found by a tester (a model). The call failed only when it removed the source, so the truncated file had its final name.

**Cause.** [The open after a refused rename](clients-shutil-move-publishes-lost-directory.md) failed only if that process or the directory itself had lost a change.

**Fix and cost.** Those of [the move of an intact file](clients-shutil-move-of-intact-file-ends-guard.md): every refused rename is recorded, up to 65,536 for one loss.
