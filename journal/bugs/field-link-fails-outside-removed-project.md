# `link` within one directory fails with `EXDEV` (open)

A tester (a model) made a project of a tree that had hard links to a package cache. `ln cache/f cache/g` then failed, also after the project's removal.

**Cause.** A file has one project id and no parent pointer. `update_project_for_link` compares that id with the target directory's, and the removal's walk reaches only files that still have a name in the tree.

**No fix was built.** A FUSE LINK names no source directory, and a client does not know which projects still exist. To try: allow a link into a directory outside every project once the leader says that the file's project is gone.

**Test.** `field/link-fails-outside-removed-project`, an expected failure.
