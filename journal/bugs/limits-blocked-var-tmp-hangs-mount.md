# A hung /var/tmp hung the whole mount

A reviewer (a model) read it in the code, and a tester (a model) showed it: twelve listings of a large directory blocked every FUSE thread, and `cat` of another file hung.

**Cause.** A directory stream wrote its temporary file on the thread that polled the request, under one mutex.

**Fix.** An append uses only memory. Whatever touches the file, a stream's drop included, is a job for the blocking pool, and the jobs wait for an asynchronous mutex. So a hung disk blocks one thread, and only the streams that need it wait.

Rejected: a timeout that counts as a failed write. A sequential listing also reads its last cursor from the file, so a slow disk would have caused `EIO`.

**Test.** `limits/blocked-var-tmp-hangs-mount`. **Cost.** Beyond 1 MiB of names, each batch of a listing moves to another thread and back twice.
