# A registration whose answer was lost stayed as a second client

A tester (a model) found it with `history/unanswered-registration-stays-as-silent-client`, in 3 of 3 runs. Every later snapshot named the healthy mount as missing.

**Cause.** Each `Open` without an id registered a new client, and replaced only the record of the last id that the process knew.

**Fix.** A process sends a random nonce, which [had been rejected](../fenced-clients-and-finalization.md) for needing an index. It needs none: an unanswered id is above the last known one, so the search starts there.
A repeated registration gets the unanswered id, or replaces it if that has been fenced.

**Tests.** The script, and `logmerge-state/src/tests/processes.rs`. **Cost.** A first registration visits every process record.
