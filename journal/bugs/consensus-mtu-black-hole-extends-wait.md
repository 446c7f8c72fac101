# The wait for a mount whose large packets are dropped can exceed 1.9 leases

Script: `consensus/mtu-black-hole-extends-wait`, an expected failure. Found by a tester (a model). It remains from [the repeated waits](consensus-mtu-black-hole-blocks-others-repeatedly.md).

**Open.** Single waits took 1.8 to 3.0 leases. The probable cause is that a write which has been pending for two thirds of a lease counts as waiting for a busy store, which extends the client's revocations. No fix was attempted.
