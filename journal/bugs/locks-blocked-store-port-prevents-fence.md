# While one store's port was blocked, a lock holder without stores was never fenced

A tester (a model) found it with `locks/blocked-store-port-prevents-fence`. Another mount had no lock after 10 leases.

**Cause.** The leader probed the stores in rounds, each of which waited for the blocked one. So no store had a recent connection for a whole lease, and no client counted as cut off.

**Fix.** Each store is probed independently. **Test.** The script. **Cost.** None.
