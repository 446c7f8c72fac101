# With `--local-posix-locks`, `close` did not report a lost write

Found by a tester (a model) with `clients/close-hides-loss-with-local-locks`, which is also the test.

The option turned FLUSH off for every handle, but that request also reports a lost write. It now does so only for read-only handles.

Cost: one request for each `close` of a writable descriptor.
