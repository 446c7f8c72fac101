# On a mount without `fuseblk`, calls succeeded that nothing could commit

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `clients/calls-succeed-before-fence`. Written while fixing K12.

This is the check of the fix of K12 for such mounts, which commit each change before its reply. During a partition, each call must fail at the fence and leave nothing cached.
[Synchronous commits](../synchronous-commits.md) has the cause, the attempts and the cost. **Test.** The script.
