# A mount is fenced shortly before most mounts have lost the leader

Open. A tester (a model) found it with `consensus/staggered-majority-is-fenced`. It remains from [the protection of a majority](consensus-twice-returning-leader-fences-most-mounts.md).

**Cause, from the code.** The leader has used its limited transfer. The first mount is a minority when its lease ends, and another waits for it.
Protecting more reporters was tried, and [kept the leadership alternating](consensus-majority-transfers-starve-all-mounts.md).
