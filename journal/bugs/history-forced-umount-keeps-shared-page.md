# After `umount -f`, a page that is mapped twice keeps old data

Script: `history/forced-umount-keeps-shared-page`. It is open, and is what remains of [a bug that a tester (a model) found](history-forced-umount-keeps-old-data.md).
