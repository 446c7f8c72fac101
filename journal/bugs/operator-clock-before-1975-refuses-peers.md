# A node whose clock showed 1970 refused every peer

Script: `operator/clock-before-1975-refuses-peers`. Found by a tester (a model).

**How it showed.** A store that started with such a clock stayed down with `certificate not valid yet`.

**Cause.** The certificates are nominally valid from 1975 to 4096, and TLS compared that with the wall clock.

**Fix.** TLS gets a fixed time. Credentials end by rotation and never by expiry, so no check is lost. Wider dates would not have helped existing credentials.

**Test.** The script.

**Cost.** None.
