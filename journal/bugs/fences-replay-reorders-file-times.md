# A replay made an output newer than its later source, and left files in a new directory old

A tester (a model) found both in [the first rule for replayed times](../replay-rules.md#times). No release had the first.

- `fences/replay-reorders-file-times`: a node built an output, edited its source, and was fenced while another node read the output. Afterward the output was 11.5 s newer than the source, so `make` never rebuilt it.
- `fences/replayed-file-in-new-directory-keeps-old-time`: `find -newer` on another node never found a file in a directory that it had missed.

**Cause.** The replay chose for each inode whether to advance its time, by whether another client had asked for that inode's lock. Nobody can ask for a lock below a directory that it cannot see.

**Fix.** From the first advanced time on, each change of a file's mtime advances too, as for a slow client that stalled at that call.
Advancing every later ctime as well failed `every_kind_of_change_survives_a_fence_and_no_call_fails`, in which a linked file keeps the attributes that a program has read. So a later `chmod` or `link` of a file that nobody has missed keeps its logged ctime.
Advancing later directory times failed `clients/replay-keeps-directory-time`, so a directory that nobody has missed keeps its time too.

**Tests.** Both scenarios. **Cost.** After such a replay, a program on the fenced node can see a later time for a file that it has already examined.
