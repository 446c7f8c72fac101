# A bind mount of a file fails once the original is replaced (open)

A tester (a model) bound one file elsewhere, as `docker run --volume FILE:FILE` does, and ran `sed -i` on the original. The bind mount then gave `ENOENT`.

**Cause, from reading the code.** A bind mount holds a dentry and sends no OPEN, so the inode counts as closed and is deleted with its last link.

**No fix was built.** To try: pin the files that are roots of mounts, which the scan of the mount tables already sees, before their lock is given up.

**Test.** `mounts/file-bind-mount-fails-after-replacement`, an expected failure.
