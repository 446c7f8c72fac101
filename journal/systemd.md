# The package under systemd

A Debian 12 root was booted with systemd 252 in a container, with three servers, three stores and the mounts, and docs/operating/operations.md was followed:
installation, creation, `/etc/fstab`, reboot, metrics, rolling restart, replacing a server's disk, adding and removing a store, and restarting a
killed mount. The services needed no change. `x-systemd.automount` is unsupported in that container, and is untested. The mount helper had two defects.

- The mount's process stayed in the caller's scope, so stopping that scope, such as a login session, unmounted the file system.
- `umount` does not wait for the process. With `--legacy-kernel`, as on any kernel that does not forward `syncfs`, systemd stopped the local nodes 1 ms
  after the unmount. The last commit then failed until the process was killed, 90 s later. A client's network would stop in the same way.

| Option | Outcome |
|---|---|
| An unmount helper that commits | Not built: it fixes neither the first defect, nor a mount without `_netdev`, which is unmounted after the network stops |
| A scope ordered after the network and before the mount unit | Right with `_netdev`. Without it the order is a cycle, which systemd broke by not stopping the scope; a file was lost |
| The same, but before the mount unit only if that is a network mount | Chosen. Both kinds keep a file that is written just before `poweroff`, which takes 2 s |
