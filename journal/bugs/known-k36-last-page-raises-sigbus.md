# The last page of a mapping on a covered or detached mount raises `SIGBUS`

Script: `known/k36-last-page-raises-sigbus`. It is the open remainder of [K36](known-k36-detached-mount-raises-sigbus.md).
