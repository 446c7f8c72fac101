# Earlier crashes of other nodes ended the protection of a fenced node's removed files

Two testers (models) found it, with `fences/earlier-crashes-shorten-protection-of-removed-files` and with `limits/earlier-crashes-delete-open-file-of-fenced-mount`. Only the first is a test.

**Cause.** A pause stopped all deletions, so it needed a limit: after 36 leases a sweep ran whatever the latest fence was.

**Fix.** Sweeps never pause, and skip the [fenced clients' inodes](../fenced-holdings.md). **Test.** The script. **Cost.** One request to the leader for each 1,024 orphans of a sweep.
