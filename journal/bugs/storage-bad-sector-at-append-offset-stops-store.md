# One unreadable sector failed every write of a store

Script: `storage/bad-sector-at-append-offset-stops-store`. Found by a tester (a model).

**Cause.** An append starts within a page, which the kernel must read first. After the error the same range was retried, since a zone was closed only if a free one existed, and a growing block file has none.

**Fix.** A zone whose last page is unreadable is closed. Closing it after any error was rejected: a failing disk would open one zone after another. Zone headers already had this treatment, and `log-position` has its own entry.

**Test.** The script. **Cost.** One read after a failed write.
