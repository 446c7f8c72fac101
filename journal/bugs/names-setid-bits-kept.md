# Five calls kept a set-id bit that ext4 clears

Found by a tester, a model. The test is the scenario `names/setid-bits-kept`.

| Call | Cause | Fix |
|---|---|---|
| A write through overlayfs, `chown(-1, -1)` | The kernel leaves the bits to the file system, so its SETATTR is empty | An empty SETATTR clears them, if the caller owns or may write the file |
| `fallocate(FALLOC_FL_KEEP_SIZE)` | It ran no operation | It clears them and sets the ctime |
| A write or truncation of a file of mode 2666 | Only a group-executable file lost setgid | So does any file whose group the caller is not in |

The kernel sends the same empty request when it removes only file capabilities, which caused [a regression](names-root-fallocate-clears-setuid.md).
