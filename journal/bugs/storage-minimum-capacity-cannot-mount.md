# Stores of the documented minimum size could not be mounted

Script: `storage/minimum-capacity-cannot-mount`. Found by a tester (a model).

**How it showed.** On three stores of 16 MiB, the first mount failed with `ENOSPC`.

**Cause.** The minimum reserves added up to 19 MiB, and such stores report 9.7.

**Fix.** The merge reserve is at most half of the capacity, and the delete reserve a sixteenth. Raising the documented minimum would have weakened a promise.

**Test.** The script.

**Cost.** None from a reported capacity of 32 MiB on.
