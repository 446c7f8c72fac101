# With `lease=1h`, `cluster up` takes tens of seconds

Open. A model measured 24 s and over 40 s while it checked [unconfirmed reports](checks-unconfirmed-leads.md).
`operator/long-lease-delays-cluster-up` stops waiting after 15 s. With the default lease, the command takes about 1 s.

**Cause.** Retry and poll delays are fractions of the lease.

**Failed attempt.** With only the reconnection delay capped, a simulated restart still took 65 s.
