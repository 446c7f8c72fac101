# Huge truncates and deletes

One operation must not delete millions of chunks: it would hold the client's mutex, exceed its credit and delay
revocations. The options were compared on paper only.

| Option | Problem |
|---|---|
| Shrink from the end in steps | Other nodes see intermediate sizes, and a crash leaves one. Needs a reverse scan for sparse files |
| Set the size and leave the chunks for later | Extending the file exposes old bytes, unless each chunk carries a generation |
| Set the size, a flag and an orphan item at once; delete 512 chunks per operation | Chosen |

Under the flag, any change to the inode first finishes the truncation, on whichever client makes it. The sweeper finishes it
after a crash. The inode stores the offset at which to resume, since otherwise each batch scans the delete markers of all
earlier ones. A delete is a truncation to 0 with a second flag that forbids opening the inode; without it, a process that had
just looked the name up could open a half-deleted file.

A file of at most 512 chunks that nobody has open is deleted in the unlink itself and never touches the orphan list, which
all clients share.
