# POSIX ACLs

Without ACLs, `cp -p` and `rsync -aA` failed on a file that had one, and `shutil.copy2` gave the group the mask's permissions.

- **The kernel enforces them** (`FUSE_POSIX_ACL`). Checks in the daemon would rule out `default_permissions`, and a cached path walk sends no request to check.
- **The mode alone holds the owner, mask and other entries.** A read of the ACL inserts them, so `chmod` needed no change.
- **Two inode flags** say whether an ACL may exist, so creating in a directory without one reads nothing more.

## The kernel's copy

Linux forgets an inode's ACL before a GETATTR, at a revalidation and at an invalidation. It keeps it through a first LOOKUP of an inode that it has under another name.
A second thread can also cache the old ACL while a GETATTR waits for the change. In both cases the reply's TTL would extend the old ACL.

So an inode that has ever had an access ACL, and that another node may have seen, gets a TTL for its attributes only from a GETATTR that waited for no lock and comes a
second after the last change. Other inodes are not affected. One case remains: a thread that stops for that whole second between forgetting the ACL and its request.
A table of the ACLs that each kernel has read would close it, at a cost for every inode that a non-owner uses.

## Cost

The kernel asks for the ACL only if the caller is not the owner and the group has any permission. It then sends one GETXATTR after each refresh of the attributes,
also for an inode without an ACL. FUSE has no reply that says there is none.
`cat` of 300 cached files without ACLs took 1,204 replies for their owner and 1,806 for another user.
