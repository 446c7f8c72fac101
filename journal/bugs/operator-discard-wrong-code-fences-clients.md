# `discard-lost-metadata --confirm` fenced the clients of a healthy cluster

Script: `operator/discard-wrong-code-fences-clients`. Found by a tester (a model).

**How it showed.** With nothing lost and any code, the command fenced every client. It was a regression of the [fix for vanishing files](operator-restored-files-vanish-after-discard.md).

**Cause.** To resume an interrupted run, the command repeated its last steps whenever it found no loss.

**Fix.** It fences only while discarded nodes remain. Otherwise it only repairs inconsistent files. After an interruption the operator unmounts all clients, which empties the caches too.

**Test.** The script.

**Cost.** That manual step after an interruption.
