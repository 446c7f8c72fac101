# Where the time goes at full size: 0.5.0

## The questions

One host saturates at a tenth of these rates, holds a tenth of this tree, and has no network delay.

1. Which rate of `churn` do 1,000 mounts sustain over 2 billion items now, and what ends it (C1)?
2. What does a mount take for each file, against 978bb0fa on the same machines (C4)?
3. What are the first lookup at 40,000 files/s (C2), and the rate of one directory (C3), on 600 mounts?

The layout is that of [the last series](time-at-full-size.md#results-9b0e8d22), so that the tables compare. `populate` needs only 60 client machines, so the others are added afterward.
