# One flipped bit hid a whole zone whose header was lost

A model found it by reading. A record's checksum is mixed with its zone's generation. Without the header, the store took the generation from the first record, and a flipped low bit in that checksum gives
another plausible one. Every other record then failed verification, and the store fetched the whole zone from its peers.

**Fix.** Two agreeing records override the first, if they directly follow it within a page. **Rejected.** A majority of all records: those of the zone's earlier use can outnumber the current ones.

**Test.** `later_records_override_a_damaged_checksum_unless_they_may_be_of_an_earlier_use`. **Cost.** None.
