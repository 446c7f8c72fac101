# A store never rewrote an unreadable `log-position`, and counted as healthy

A tester (a model) found it with `storage/unreadable-log-position-blocks-commits`. Stopping another witness then blocked every commit.

**Cause.** A write in place has to read the page, and its error was only logged.

**Fix.** After a failed write the store replaces the file. If that fails too, `status` shows a write error. **Test.** The script. **Cost.** None.
