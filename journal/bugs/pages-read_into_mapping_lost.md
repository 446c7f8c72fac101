# A `read` into a shared mapping lost its data

Found by a tester (a model) with `pages/read_into_mapping_lost`: `read`, `msync` and `fsync` succeeded, and up to a fifth of the pages were zeros.

A direct read pins its buffer before the READ is sent. An invalidation removes pinned pages too, and the reply then fills pages that belong to no file.

| Option | Outcome |
|---|---|
| A release waits for the running direct READs | Rejected from the source. The pages are pinned one fault after another, before the READ exists. And `mmap` of a direct descriptor drops them without a request |
| Fail the READ and have it repeated | No reply restarts a system call, and a short count still fills the first page |
| Use the page cache for `O_RDWR` | Writes would be atomic only within a page, and `O_DIRECT` would remain |
| **Store the data through `/proc/TID/mem` before the reply** | Kept (`files/mapped_buffers.rs`). That write pins a page as well, so each page is read back until it matches |

The buffer's address comes from `/proc/TID/syscall`, and `pagemap` excludes private memory. The descriptor of the memory is opened while the request is unanswered, so
it cannot belong to a later program with that thread id.

Tests: the script, and `vectored_read_into_a_mapping_survives_releases_of_the_mapped_file`.

Cost: while a file of the mount is open `O_RDWR` and has had pages read, each direct READ on that mount starts a thread and reads four files in `/proc`.

[AIO, 32-bit programs and overlayfs](pages-aio_read_into_mapping_lost.md) were fixed later. [Other reads](pages-io_uring_read_into_mapping_lost.md) are still open.

[A later fix](pages-read_from_another_mount_into_mapping_lost.md) covers other mounts, and has removed most of that cost.
