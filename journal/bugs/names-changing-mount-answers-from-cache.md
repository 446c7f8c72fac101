# A mount answered with a name after another mount had shown its removal

Found by a tester, a model. The test is the scenario `names/changing-mount-answers-from-cache`.

**Symptom.** While a `rename`, `unlink`, `rmdir` or `truncate` ran on one mount, a second showed the change, and a later call on the first did not:
252 old answers in one run.

**Cause.** The kernel updates its dentries and attributes for such a call when the caller next runs. Until then their TTL holds, although the
operation has been applied and its lock downgraded.

**Fix.** Every name and attribute has a TTL of 0. The metadata cache, its permits, its signal timer and READDIRPLUS are deleted; they are in b1c06c7 and
[kernel-metadata-cache.md](../kernel-metadata-cache.md). That also ends the two limits listed there, a TTL that outlasts a suspend and one that starts after a fence.

**Rejected.** Delaying the downgrade until the reply has been applied. No request reports that, so it needs a guess from `/proc` and a timeout, after which the answer is wrong again.

**Wrong guess.** The replies that the watchdog can cancel were first moved to its cloned device. The kernel accepts a reply only on the device that read the request.

**Tests.** Also `renaming_mount_shows_what_another_mount_has_seen`. Three tests that only counted the saved requests are deleted, and a fourth lost that assertion.

**Cost.** A repeated `stat` of a path of four components takes 9 requests instead of none, and 13 instead of 1 for a user who owns none of them.
On a loaded host that was 132 instead of 4 µs, and 285 instead of 30 µs (one run each, the new build with the dev profile). Each cached `read` sends a GETATTR, and `ls -l` looks up each name.

**A second cause.** Without any TTL, the script's `truncate` case still gave one old answer in 300 on a loaded host. Linux 7.3 shows its own size in `stat` while a truncation runs. The mount
waited for that only if the file was open, and forgot a truncation by path with its reply. A `stat` now waits until the truncating thread has applied the reply, for at most an eighth of a lease.
`names/stat-misses-delayed-truncation` starves that thread: 19 old answers in 120 rounds before, and none in 114 after.
