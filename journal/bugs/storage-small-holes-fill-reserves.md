# Adjacent small holes became data

Script: `storage/small-holes-fill-reserves`. Found by a tester (a model).

**How it showed.** Holes of 2 KiB in the empty ranges of a sparse file raised the used space from 8 to 35 MiB, on delete credit. The [fix for larger holes](storage-punch-hole-fills-reserves.md) had missed this case.

**Cause.** Two short extents are joined into one buffer, also if both are zeros.

**Fix.** Adjacent zero extents are joined as one zero extent.

**Test.** The script.

**Cost.** None.
