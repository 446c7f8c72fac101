# `discard-lost-metadata --confirm` fenced the clients of a healthy cluster

Script: `operator/discard-wrong-code-fences-clients`. Found by a tester (a model).

**How it showed.** With nothing lost and any code, the command fenced every client. It was a regression of the [fix for vanishing files](operator-restored-files-vanish-after-discard.md).

**Cause.** To resume an interrupted run, the command repeated its last steps whenever it found no loss.

**Fix.** It fences only if a discard [has not done so yet](operator-interrupted-discard-skips-fence.md). Otherwise it only repairs inconsistent files.

**Test.** The script.

**Cost.** None.
