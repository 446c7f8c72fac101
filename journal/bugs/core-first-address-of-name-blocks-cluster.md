# A name's first address hid its second

A tester (a model) found it with `core/first-address-of-name-blocks-cluster`: if the first of a store's two addresses dropped packets, as a filtered IPv6 address does, a mount never appeared.

**Cause.** The addresses were tried in turn within one timeout, and each retry began at the first.

**Fix.** `connect_to_any` starts the next attempt after 0.1 s, or when the previous one fails.

**Tests.** The scenario, and `connection_passes_over_a_silent_and_a_refusing_address`. **Cost.** 0.1 s for each connection and silent address.
