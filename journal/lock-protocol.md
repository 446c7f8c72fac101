# The lock protocol

Four problems were found on paper while fixing the message types. Each has a test in `logmerge-server/src/locks/tests.rs`
except the last, which the handshake removes.

## Pinning in key order deadlocks

The first plan was the usual one: an operation takes and pins its locks in key order. With range locks and FIFO queues
that is not enough. A rename pins name `b` and waits for name `d`. A `readdir` on another node asked for the whole
directory earlier, and waits for `b` to be unpinned. The rename queues behind the `readdir`. Nobody violated key order.

| Option | Problem |
|---|---|
| Let a request pass the queue if its client holds a pin | `readdir` starves under steady renames |
| Deadlock detection on the leader | The leader does not know the pins |
| **Request all locks of an operation at once, and pin nothing while waiting** | An operation learns its keys as it goes: the name gives the inode |

We took the third. Its problem is a livelock: B looks up `f`, finds inode 1 and asks for it; A renames over `f` meanwhile; B
finds inode 2, and so on. The fix is a ticket. B's second request keeps the queue position of its first, and is sent before
the release of the name, so A cannot get the name in between. The oldest operation always finishes. A side effect is that
a create costs one round trip for the parent, the name and the directory time together.

## A release can cross a grant

A holder gives up more than a revocation requires, and also releases idle locks by itself. Such a release can cross a grant
for the same keys. If the leader applied it, the leader would consider the keys free while the client, having received the
grant, used them. Each release therefore carries the number of grants that its client has seen, and each held range remembers
the grant that gave it.

## Counting holders does not find a directory with several writers

The plan was to read a directory's time without a lock when two or more clients hold it for writing. Under FUSE that state is
hardly ever reached, because the kernel sends GETATTR for the parent before each create, and that read revokes the one previous
writer. And once reached, the state would never end, because idle writers keep their locks. The leader counts changes of writer
instead: 16, each within two commit intervals of the previous one. A lower threshold would also catch nodes that merely take
turns, which are entitled to exact times.

That count alone was wider than P6: times stayed old for 4 s after the last change of writer, and two nodes that alternated every 0.3 s reached it.

| Option | Outcome |
|---|---|
| A shorter window | Rejected: writers that hold their locks send only a commit every 2 s |
| Each commit releases the time | Rejected: one more request for each directory and transaction in `churn` |
| Writers report their uncommitted time | Rejected: another node would see a change that can still be lost |
| **Read unlocked only on evidence of two other recent, uncommitted writers** | A read without evidence probes 4 holders, then 32, and then revokes all |

Only reads of the time pay: `churn` stayed at 2.92 leader packets per file and `shared-directory` at 9.58. With 100 writers, 100 reads caused no revocation
and under 400 probes.

A mount's speculative lock of the time, after 256 permission checks, could now revoke every writer. Omitting it for concurrent writers cost one more
request per `open`, indefinitely, in a directory that another node had written once. They now try at 256, 1,024, 4,096 and so on.

## A delayed report can replace a newer one

A client reports its locks when it opens a stream. If it gives up on that stream, works on through another, and the first report
then reaches a server that has since become leader, that server finishes recovery with a stale list and grants a conflicting lock.
So the leader speaks first (`Ready`), which binds the stream to a term that began before the report was built, and reports are
numbered within a term.

## Recovery is global

A new leader grants nothing until every registered client has reported or been fenced, instead of tracking which clients used
which inode group. Every client uses the root's group, so tracking would help only work in private directories, and that work
continues anyway on cached locks, since commits do not wait for recovery.
