# After a clock jump, all file times stayed in the future

It had been inferred from the code. A tester, a model, showed it with `times/file-times-stay-in-future`: one write while the leader and a mount were a year ahead left every later mtime a year ahead.

File times never go back, and only the leader's wall clock limited them. One machine with a server and a mount could therefore move them for good.

Each store now reports its wall clock. The limit derives from the leader's clock only up to the median of its own and the stores' clocks. A new leader whose clock is over a minute past
the last commit opens no session until two stores have reported, or for a quarter of a lease. That wait is the cost, after a failover of an idle cluster. The script is the test.

This is prevention only. Times still move to the future if half of those clocks and a client's are ahead, or if no two stores report in time. Nothing lowers a time that has been committed,
since directory times are ordered by their ctime. If over half of the clocks are behind, file times lag, as they already did under a leader that is behind.
