# Ctrl-C of a scan left a dead client with locks

A tester (a model) found it with `operator/interrupted-scan-leaves-dead-client`. Another node's `chmod` waited for the fence, and every later snapshot named that client as missing.

**Cause.** The command connected a client to resolve its path.

**Fix.** It [resolves the path in its view](operator-find-prints-paths-of-renamed-top.md), and connects none.

**Test.** The script.

**Cost.** None.
