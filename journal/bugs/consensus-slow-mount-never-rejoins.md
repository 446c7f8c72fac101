# A fenced mount on a slow link never rejoined

A tester (a model) found it with a script that needs the kernel's `tbf` queue: 12 stores, 1 Mbit/s and `lease=2s`. [The larger probes](consensus-mtu-black-hole-blocks-others-repeatedly.md) caused it.

**Cause.** The probes of all stores ran at once, and had a quarter of a lease in total.

**Fix.** Four run at once, and each has its own timeout. **Test.** `fenced_client_rejoins_over_a_slow_link_to_many_stores`. **Cost.** During an outage, each four silent stores can delay a rejoin by half a lease.
