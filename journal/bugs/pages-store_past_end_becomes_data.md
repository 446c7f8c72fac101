# A store past the end of a file became data in a hole

Found by a tester (a model) with `pages/store_past_end_becomes_data`.

A write far past the end dropped only its own pages. The old last page stayed dirty, and was later written back whole. If a mapping can have modified pages, the invalidation
now starts at the old size.

Test: the script. Cost: that page is read again.
