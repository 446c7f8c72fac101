# A flapping link made a replay drop its changes

Found by a reviewer (a model) by reading.

**How it shows.** After eight fences during one replay, the remaining changes were dropped.

**Cause.** The limit ended a replay that causes its own fence, as with a commit that misses its deadline. It counted every fence.

**Fix.** There is no limit. After an attempt that has committed nothing, the replay commits one change, then two, then four, and so on. So it progresses whenever one change can be committed.

**Test.** `replay_outlasts_any_number_of_fences`.
