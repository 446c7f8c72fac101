# A stuck client has no deadline during a store outage

Open. A model noted it while fixing [a related bug](locks-stuck-client-blocks-during-partial-outage.md). In `locks/stuck-client-has-no-deadline-during-outage`, two of three stores are down,
and a mount with an uncommitted write cannot reach the third. With a lease of 3 s, another mount's read was still blocked after 24 s, and finished 3.2 s after the writer was killed.
Without the outage it took 5.6 s.

**Cause.** While a placement group is unwritable, the leader extends a client's deadline unless the live stores that the client cannot reach are a majority of some group.

**No fix was built.** Take a client that is cut off only from the third store, which is a tolerated fault. While the other two have no power, it and the leader see exactly what they see in the script. It commits as soon as those stores return,
and unavailable stores must not fence it. So any rule that ends this wait loses that client's writes.

If only the stores' processes are down, the leader gets a refusal where the cut-off client gets a timeout. That would cover the script, but no power loss or pause, and a firewall can fake either sign.
