# `find` and `du` omitted changes and exited 0

Two audits (models) recorded it, and a developer (a model) wrote `operator/scan-omits-changes-silently`. `find --older-than` printed a file that a paused mount had just rewritten.

**Cause.** The commit barrier waited 2.5 s and then only warned. It did not report fenced clients at all.

**Fix.** A request of version 6 reports both. The command repeats it until each client has answered once or is fenced, and otherwise fails without output. So it shows what a mount shows.
If a fenced client may still replay, it exits 3 after its output.

**Test.** The script.

**Cost.** Beside a dead client a scan waits 11 s instead of 2.5 s. Scans exit 3 until a crashed host's client is evicted.
