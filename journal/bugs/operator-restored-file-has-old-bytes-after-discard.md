# A restored sparse file had old data in its holes

Script: `operator/restored-file-has-old-bytes-after-discard`. Found by a tester (a model).

**How it showed.** A discard returned an inode to a size of 16 bytes. After `cp` of a sparse backup over it, 12 MB of the holes held earlier data.

**Cause.** The chunks in other log leaves remained, past the size. Every operation assumes that there are none, so `O_TRUNC` left them and growth exposed them.

**Fix.** After the discard, the command checks the file system. For each regular file whose chunks contradict its inode, it deletes the bytes past the size and counts the others again.

**Rejected.** Searching past the size in every truncation. Each write that leaves a hole would need that search too.

**Test.** The script.

**Cost.** `--confirm` reads all metadata once more.
