# A merge task that panicked would abort every mount, and then the servers

A reviewer (a model) found it by reading. No input that panics is known.

**Trial.** With three mounts and three servers of the previous release, SIGABRT was sent to each process that logged the start of an attempt. All three mounts were dead within 1 s, and two servers after 51 s.

**Cause.** Mounts and servers run a worker in their process, a panic aborts it, and the task goes to the next worker.

**Fix.** `Executor::catch_panic` turns a panic in a task or a splice into its error. Those own all that they change; the leaf encoder of the thread is reset at the start of each use.
With a temporary `panic!` in each attempt, all six processes survived 108 panics in 70 s, and `merge.last_error` had the message. A simulation still fails at a panic.

**Test.** `only_a_panic_outside_catch_panic_aborts_the_process`. No test injects a panic into a real worker, since that would need a switch in the product.
**Left.** A task that exhausts the memory still kills its process, and so does a panic while its prefetch decodes a node. **Cost.** Two thread-local writes for each poll.
