# An O_TMPFILE file lost its inherited ACL

Found by a tester, a model. The test is the scenario `names/tmpfile-loses-default-acl`.

**Symptom.** The mask became the group's permission, so a denied group read the file. After its removal, `fsck` reported the ACL's item.

**Cause.** `create_unnamed` assigned the flag `LINKABLE`, which erased the flags that say that the inode has an ACL.

**Fix.** It adds the flag.

**Existing files.** They are not repaired, since finding them takes a scan of the whole tree. `fsck` names each with "inode lacks HAS_XATTRS", and setting its ACL again repairs it.
The item of such a file that has been deleted stays, and `fsck` keeps reporting it. No file can inherit it, because inode numbers are not reused.
