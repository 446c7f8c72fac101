# SQLite in WAL mode still lost acknowledged transactions after a refused writeback

Script: `clients/failed-connection-keeps-old-wal-index`. Found by a tester (a model).

b1c06c7 passes, since it refuses no such writeback.

**Cause.** The refusal reverted the WAL index and failed the open handles, which kept their locks. A new connection therefore ran no recovery, trusted the old index, and overwrote newer frames.

**Fix.** A new `O_RDWR` handle fails while such a handle is open, unless that one has lost its locks. **Test.** The script. **Cost.** The file is unusable through `O_RDWR` on that node until then.
