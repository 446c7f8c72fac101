# A remount made a `--read-only` mount writable

A tester (a model) showed it with `clients/read-only-mount-remounts-writable`. The option set only the kernel's flag, which root can clear with `mount -o remount,rw`.

**Fix.** The mount process also answers every change, and every open for writing, with `EROFS`. **Test.** The script. **Cost.** None.
