# `shutil.move` published a truncated output after a fence

Script and test: `clients/shutil-move-publishes-lost-output`. Found by a tester (a model). The job exited 0 with 1,000 of 100,000 bytes in its output, and had removed its input.

**Cause.** `shutil.move` answers any error of `rename` with a copy and an `unlink`, and the refused rename counted as the report.

**Fix.** That process's next open of the file for reading fails too, and so does [the removal of its input](clients-mv-removes-sources-of-lost-copies.md). **Cost.** A second error for one loss.
