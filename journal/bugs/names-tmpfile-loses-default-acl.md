# An O_TMPFILE file lost its inherited ACL

Found by a tester, a model. The test is the scenario `names/tmpfile-loses-default-acl`.

**Symptom.** The mask became the group's permission, so a denied group read the file. After its removal, `fsck` reported the ACL's item.

**Cause.** `create_unnamed` assigned the flag `LINKABLE`, which erased the flags that say that the inode has an ACL.

**Fix.** It adds the flag.

**Existing files.** They are not repaired, since finding them takes a scan of the whole tree. `fsck` names each with "inode lacks HAS_ACCESS_ACL", and says to set its ACL again, which repairs it.
A later tester set a `user.` xattr on such a file. `listxattr` then had the ACL, `getxattr` gave `ENODATA`, and `fsck` checked only the flag that the new xattr had set. Both now test the ACL's own flag
(`acl_item_without_its_inode_flag_is_not_listed`, `invalid_items_and_items_of_missing_inodes_are_found`).
The item of such a file that has been deleted stays, and `fsck` keeps reporting it. No file can inherit it, because inode numbers are not reused.
