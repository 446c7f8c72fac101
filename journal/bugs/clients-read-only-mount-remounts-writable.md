# A remount makes a `--read-only` mount writable

A tester (a model) showed it with `clients/read-only-mount-remounts-writable`.

The option sets only the kernel's flag, which root can clear with `mount -o remount,rw`, as on ext4. The changes are then committed like any others.

Not changed: root has asked for a writable mount, and gets a correct one.
