# On a full file system, `stat` waited until space was freed

Script: `pages/full_file_system_stalls_release`. Found by a tester (a model).

**How it showed.** `stat` of a file with 64 MiB of modified pages on another node returned only after a third node had removed a file.

**Cause, fix and cost.** The writebacks waited for delete credit, which is never refused. See [storage/mmap-writeback-fills-reserves](storage-mmap-writeback-fills-reserves.md).

**Test.** The script.
