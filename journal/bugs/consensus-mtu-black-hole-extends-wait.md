# A store counted as reachable although only small packets passed

Testers (models) found four forms. They remained from [the repeated waits](consensus-mtu-black-hole-blocks-others-repeatedly.md).

| Scenario | Path without large packets | Effect |
|---|---|---|
| `consensus/store-mtu-black-hole-fences-mounts` | From every node to a store, while another is down | The leader saw no outage, and fenced a healthy mount, which lost a write |
| `consensus/leader-mtu-black-hole-stops-merging` | From the stores to the leader | It kept leading, and merging stopped |
| `locks/flock-holder-with-mtu-black-hole` | From a mount to the stores | It kept its file lock without a deadline |
| `consensus/mtu-black-hole-extends-wait` | The same | Others waited for up to 3 leases instead of 1.9 |

**Cause.** A handshake fits in small packets. So the leader's probes succeeded, and each reconnection of a client cleared `RpcClient::is_down`.

**Fix.** `exchange_padded_ping` sends 9 KiB. A server's probe of a store does so in each direction. A client that has written to a store does so toward it, on each connection after a timeout.

**Regression.** At first every client required both directions. A tester showed that one timeout then ended the use of a path that still served it: `consensus/padded-ping-stops-commits` and `consensus/padded-ping-stops-reading-mount`.

**Tests.** The scripts. **Cost.** 18 KiB for each store in half a lease at the leader, and 9 KiB for each such reconnection. The wire protocol changes.
