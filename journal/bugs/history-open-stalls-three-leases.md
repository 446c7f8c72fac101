# `open` took three leases after a truncation and the last close

Script: `history/open-stalls-three-leases`, by a tester (a model), which is also the test. See [the account of its cause and fix](programs-stat-stalls-after-last-close.md).
