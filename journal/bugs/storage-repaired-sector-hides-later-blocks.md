# A repaired sector made a store drop every later block of its zone

Script: `storage/repaired-sector-hides-later-blocks`. Found by a tester (a model).

**How it showed.** One zeroed sector on each store in turn, each repaired by the scrub. After a restart of all stores the main tree's root was lost.

**Cause.** An open zone has no summary, and its scan took the first undecodable record header for the end. A repair appends a new copy and leaves the damaged one.

**Fix.** `storage/scan.rs` trusts only the length of an intact record, and otherwise advances by one byte. An intact record of an older generation is skipped whole, so the
search covers at most one record for each damaged range. A zone with an unreadable sector gets no summary, which also ends a second mistake: a transient read error at a start became permanent.

A search inside a damaged record can meet records that are file data, such as a copy of another cluster's `blocks`. Generations therefore start from a number
that depends on the cluster id.

**Rejected.** Closing the zone when a corrupt block is found. That does nothing for damage that the scrub has not reached before the restart.

**Tests.** The script, and `damaged_record_header_in_an_open_zone_hides_no_later_record`.

**Cost.** A start also verifies the old records in the rest of each open zone, at most 16 MiB each. Not timed.
