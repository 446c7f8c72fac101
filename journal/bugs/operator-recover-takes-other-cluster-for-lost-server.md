# `recover` took another cluster's server for the lost one

A tester (a model) reinstalled the lost server's machine for another cluster, at the same address. `recover --lost-servers` failed with "a lost server is running".

**Cause.** Every refused handshake counted as a running server, so that one which has missed a rotation is not declared lost.

**Fix.** TLS can tell the two apart: an authority's name has the cluster id, so a foreign certificate has an unknown issuer, and one of another rotation has a bad signature. Only the first no longer counts.

**Tests.** `operator/recover-takes-other-cluster-for-lost-server`, and `peer_of_another_rotation_is_not_foreign`. **Cost.** None.
