# A rename over a file of more than 64 MiB got a false `EDQUOT`

Two testers (models) found it, the second as `operator/rename-over-large-file-exceeds-quota`: a new version of a file of 100 MiB could not replace the old one in a project with 25 MiB of headroom.

**Cause.** The rename deletes the first 64 MiB of the replaced file, and needed credit for the rest.

**Fix.** An inode whose deletion has started needs no credit. It stays in the usage table, so the recount and `fsck` are unchanged.

**Test.** `field/rename-over-large-file-exceeds-quota`. **Cost.** The usage is above the limit until the rest is deleted, and other calls can be refused meanwhile.
