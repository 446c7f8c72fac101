# A write that a fence had discarded stayed readable

Found by a tester (a model) with `pages/lost_write_stays_cached`.

The last close labelled the cached pages with the ctime from when the lock was taken, although they had a later local write. The fence brought that ctime back, so each later `open` kept them.
After a local change, the pages are now dropped at the next `open`.

Test: the script. No cost: without a fence, the new ctime dropped them anyway.
