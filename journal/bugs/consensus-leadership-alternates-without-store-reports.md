# Two servers without store reports passed the leadership back and forth

A tester (a model) found it with `consensus/leadership-alternates-without-store-reports`. [An earlier fix](consensus-leader-without-store-reports-keeps-leading.md) caused it, and a dead client with a long lease was never fenced.

**Cause.** Of equal peers the highest index won, and a term lasted two of the leader's own leases.

**Fix.** The next peer in cyclic order wins, and the term lasts two of the longest lease of any client. **Test.** The script. **Cost.** Such a transfer can take eight leases.

A tester (a model) found that the script ended before any transfer. It now also requires that the working server becomes the leader, and still is three leases later.
