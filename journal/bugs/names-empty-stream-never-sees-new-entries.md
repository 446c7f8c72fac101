# A stream of an empty directory stayed empty after `seekdir`

Script: `names/empty-stream-never-sees-new-entries`. Found by a tester (a model), in 0ae61039, which was never released.

**How it showed.** A program read an empty directory to its end, and then polled with `seekdir` and `readdir`. It never saw the file that another node had created.

**Cause.** To [save a lock request](../workflow-mixes.md), the offset after `..` continued the listing of an empty directory. Each empty read there renewed that, so the stream kept its first view.

**Fix.** Only the reply that has `..` makes that offset a continuation. The next read ends it, as at the end of any other directory.

**Test.** The script. Ext4 shows no later entry at that offset either, but earlier releases did.

**Cost.** None: `listing_of_an_empty_busy_directory_takes_one_request` still passes.
