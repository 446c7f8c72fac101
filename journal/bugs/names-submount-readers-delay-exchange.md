# Busy readers inside submounts delay a remote exchange

Open. A model found it while fixing [`getcwd` during an exchange](names-getcwd-returns-temporary-name.md). With four busy readers on an overloaded host, an exchange took up to 4 to 12 s.
`names/submount-readers-delay-exchange` measured 0.7 to 1.1 s on a less loaded one, against about 0.1 s without readers. It compares the two, since a fixed limit of 2 s depended on the load.
With readers that sleep for 1 ms between reads, an exchange took 0.3 to 0.7 s.

**Probable cause,** not traced. A move waits for retried path walks, and a thread that never sleeps counts as finished only after about 30 ms of CPU time.

Since [walks wait for the move](names-old-name-found-during-rename.md), eight runs measured 0.05 to 0.51 s, against 0.72 and 0.81 s before. Four of them were within the limit.
