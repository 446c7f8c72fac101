# Punched bytes came back

Found by a tester (a model) with `pages/punched_data_returns`: within 20 rounds, while another process stored to the same page through a mapping.

The kernel writes the range back before FALLOCATE and zeros its pages after the reply. A store in between made the page dirty again, and its writeback covered the hole.
A punch now drops its pages and holds back their fills, as a write does.

A related lead had no script. If the lease expires during such an invalidation, the writeback is deferred, and at the renewal it raced the write or punch that had caused
it. Both now wait for the deferred writes after their invalidation.

Test: the script. Cost: one invalidation for a punch of cached pages.

No test shows that race. Two scenarios that alternated stores and `pwrite` through repeated expiries, with one page and with 64, passed on b1c06c7 as well, in two runs each. They were not kept.
