# A mount whose large packets were dropped blocked the others after each fence

Script: `consensus/mtu-black-hole-blocks-others-repeatedly`. Found by a tester (a model).

**How it showed.** One mount's packets of over 1,400 bytes did not reach the stores. In ten leases, a healthy mount that shared a file waited four or five times, for 1.8 to 3.0 leases each.

**Cause.** A fenced client rejoins when it reaches the stores, and its probe fitted in a small packet.

**Fix.** The probe and its answer each exceed a jumbo frame.

**Cost.** 20 KB for each store, at each attempt to rejoin.
