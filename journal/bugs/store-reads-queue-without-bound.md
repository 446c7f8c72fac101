# A store's reads queued without a bound, ahead of its writes

A reviewer (a model) found it by reading.

**Cause.** Each cold read was a job in the runtime's queue for 512 blocking threads, which the write job and the witness record share. A job ran even after its connection had closed, and each reconnection added more.

**Fix.** At most 128 reads run. The others wait in their requests, and end with their connections.

**Test.** `reads_of_closed_connections_do_not_accumulate_at_a_slow_disk` abandons 2,000 reads, and counts the disk's operations. The delay of a commit on a real slow disk was not measured.
**Cost.** A store has at most 128 cold reads in flight instead of 512, which at 1 ms each is 128,000 a second.
