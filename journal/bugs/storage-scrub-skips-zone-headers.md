# One flipped bit in a zone header voided the zone

Script: `storage/scrub-skips-zone-headers`. Found by a tester (a model).

**How it showed.** No scrub reported the bit. The next start took the zone for free, and a file was lost although none of its blocks was damaged.

**Cause.** The scrub read only records, and recovery took an invalid header for that of a free zone.

**Fix.** A record's stored checksum is the block's XOR the generation, so recovery derives the generation from the first intact record and scans the zone. Such a zone may have been free, so it is
loaded last and takes no block from another. The scrub compares each header with the zone table, and rewrites a differing one as open. That also covers a valid but
outdated header, which recovery cannot recognize. A damaged summary needs no repair, since the records are then scanned.

**Tests.** The script, `zone_with_a_corrupt_header_is_recovered_from_its_records` and `scrub_replaces_an_outdated_zone_header`. An older test expected an unreadable header to hide its whole zone,
and now allows only the record in the same page.

**Cost.** One more read for each zone in a scrub.
