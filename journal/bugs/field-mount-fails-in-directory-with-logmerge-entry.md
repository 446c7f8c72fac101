# `mount` failed in a directory with an entry named `logmerge`

A tester (a model) ran the documented fstab line from `/etc`, and got the helper's usage message.

**Cause.** mount(8) makes a source that exists as a relative path absolute, and resolves its symlinks. The helper accepted only `logmerge`.

**Fix.** It also accepts an existing path. The source selects nothing. `mount --all` then does not recognize the existing mount, so with such a source the helper succeeds if the mount exists.

**Test.** `field/mount-fails-in-directory-with-logmerge-entry`. **Cost.** None.
