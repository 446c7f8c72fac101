# Standard mount options and updatedb

## Problem

The helper exited with status 32 for `noexec`, `relatime` and every other option outside a short list, and for `remount`. Debian's `updatedb` walked the mount on every node.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| `noexec`, `nosymfollow` | Flags of `logmerge mount`, set before the mount is attached | A remount by the helper: the mount would briefly lack them, and always if the helper was killed |
| `remount` | The kernel's own remount. The helper refuses an option that the running process does not have | A bind remount, which leaves other mount namespaces writable. Ignoring a changed setting |
| `sync`, `soft`, `noacl` and others whose absence a user would notice | Refused with the cause, also under `mount -s` | Accepting them without effect |
| `dev`, `suid` | Accepted without effect | Refusing them: mount(8) of util-linux 2.38 does not pass `suid` to a helper, which the scenario showed |
| `x-systemd.automount` | On an autofs mount point, the process stays in its caller's process group | `setsid`, as elsewhere: autofs blocks other process groups until the mount has finished |
| `updatedb` | A drop-in for `plocate-updatedb.service` | Editing `/etc/updatedb.conf`: it is plocate's conffile, so each upgrade of plocate would prompt |

After `remount,ro`, the kernel refuses the mount's own exchange of two directories with submounts, so `getcwd` can show a temporary name. Two fixes were examined on paper and not built.
Both make the superblock writable for that exchange, while the process refuses changes:

| The process learns of the remount | Why not |
|---|---|
| From the exchange's `EROFS` | With a removed file open, the superblock stays writable, and no request shows a later `remount,rw`. One that overlaps the exchange is undone. Either leaves a mount that refuses every change |
| From the mount helper | `mount -i` and `mount(2)` bypass the helper, with the same result if they undo its `remount,ro` |

The drop-in does not cover cron without systemd, or `updatedb` run by hand. Its scenario runs the real plocate with Debian's command and with the drop-in's, but not systemd.
