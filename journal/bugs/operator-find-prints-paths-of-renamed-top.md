# `find` printed the paths of a directory that had been renamed

A tester (a model) found it with `operator/find-prints-paths-of-renamed-top`. The path named a new file, which the manual's pipe to `rm` would delete.

**Cause.** The path was resolved once, before the clients' commits and the view.

**Fix.** A path in the file system is resolved in the view. One below a mount needs the kernel, so it is resolved again once the view is held, and the scan starts over if the inode differs.

**Tests.** The script, and `path_in_the_file_system_is_resolved_as_through_a_mount`.

**Cost.** One more `stat`, or a read of each log tree for each name of the path. Not timed.
