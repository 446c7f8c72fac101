# `getcwd` returns the old name after another node has listed the new one

Script: `names/getcwd-old-after-other-node-saw-rename`. Found by a tester (a model).

It showed in 89 of 100 renames, against 95 at b1c06c7.

**Cause.** Only the renaming node waits until each mount has moved its dentry. Others can read the new name earlier, and the kernel answers `getcwd` without a request.

**Open.** No fix has been built. **Test.** The script, as an expected failure.
