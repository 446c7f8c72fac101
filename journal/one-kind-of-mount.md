# One kind of mount

A mount is root's `fuseblk` mount, or refuses to start. The other kinds, the unmount hook and overlay upper layers caused about a quarter of the known issues.
