# A holder of a file lock that reached no store was never fenced

A tester found it (`locks/flock-holder-without-stores`). See [the full account](locks-stuck-client-blocks-during-partial-outage.md).
