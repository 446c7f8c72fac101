# A client was fenced if a store request was queued for 30 leases

K16, known from a simulation at 13 kB/s for each store. The request timed out, which counted as a lack of progress.

**Fix.** Store requests have no timeout. Pings end the connection to a silent store, and a store already failed writes and fetches on a hung disk. It now also fails a read for which its disk returns no block in 30 leases.

**Test.** `client_whose_writes_are_queued_for_over_30_leases_is_not_fenced`. **Cost.** None.
