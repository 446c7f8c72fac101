# A mapping on a covered or detached mount raised `SIGBUS` after another node's write

Script: `pages/detached-mount-raises-sigbus`, which is also the test. It was a known defect, K36.

**Cause.** Each READ of pages first restored the kernel's size, for which the mount must open the file. With only a mapping left, that needs `/proc/PID/map_files`, and so `CAP_SYS_ADMIN`.

**Fix.** Only a page with padding needs the true size. If the restoration fails, a READ whose pages are all inside the file is answered without it.

**Open.** A partial last page still raises `SIGBUS` (`pages/last-page-raises-sigbus`). With the unbounded size, `sendfile` by a process that the mount cannot inspect would return its padding as data.

**Cost.** Each such READ first searches `/proc` for a path.
