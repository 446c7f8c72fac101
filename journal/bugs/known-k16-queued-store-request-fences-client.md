# A client was fenced if a store request was queued for 30 leases

K16, known from a simulation at 13 kB/s for each store. The request timed out, which counted as a lack of progress.

**Fix.** Store requests have no timeout. Pings end the connection to a silent store, and a store already failed writes and fetches on a hung disk. It now also fails a read for which its disk returns no block in 30 leases.

**That was not enough.** Below 128 KiB in half a lease, the client took the store for silent and dropped the connection, since its ping waited behind the request. No large write ever arrived.
The receiver of an incomplete request now sends pings by itself. It still needs a TLS record of 16 KiB in half a lease.

**Test.** `client_whose_writes_are_queued_for_over_30_leases_is_not_fenced`. **Cost.** Up to eight small messages in a lease on a busy connection.
