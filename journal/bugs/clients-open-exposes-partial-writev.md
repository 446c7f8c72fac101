# A reader's `open` on the writer's node exposes a part of a `writev`

Script: `clients/open-exposes-partial-writev`. Found by a tester (a model).

It showed in 20 reads of 168 rounds, against 11,783 of 105 at b1c06c7.

**Cause, from the code.** An `open` between two requests of the call makes the file protected. `start_change` then finds no recorded lock, and takes the next request for a new call.

**Open.** No fix has been built. **Test.** The script, as an expected failure.
