# A library program that read with `buffered` and wrote each result deadlocked

A tester (a model) found it with `clients/library-buffered-reads-deadlock-write`, without a fault: four of five copies hung within 1,000 files.

**Cause.** A shared load was driven by the future of its first caller. `buffered` does not poll its pending reads while the loop body waits for a write, and that write waited for one of their loads.

**Fix.** No call waits for another caller's future:

| Shared | Now |
|---|---|
| The load of a node, a block or a view | `SharedLoads`: each waiter polls the load itself. It adds no task and no wake-up to a load with one waiter |
| The request for the cluster map, behind a mutex | A task, since it is rare |
| The fair queue for space in a store connection's send buffer | Reads bypass it. A suspended read was given the turn, and kept it |

A task for each load would have added a wake-up to every cold read. A takeover after a timeout would have stalled each collision for that timeout.
`futures::future::Shared` alone has a gap: it skips a poll that overlaps another thread's, and that thread's caller may be suspended next. So polls of one load take a lock.

**Tests.** The scenario, `waiter_finishes_the_load_of_a_suspended_caller` and `suspended_read_delays_no_write_and_no_map_request`.
**Cost.** By reading, a cache miss makes about three more small allocations for each cache level. A hit is unchanged.

**Left.** Requests to the servers, such as those for quotas, still take the fair queue of their connection. A call can be suspended in it only if another thread sends at that moment.
