# Identity of attachments and agents

## Socket paths

A socket's path depended only on the volume, so a fenced QEMU reconnected to the host's next attachment
and overwrote another host's write. The name is now a digest of the attachment's number and secret.
Drawing it in the agent would also work, but a damaged state file would then change the path of a live
attachment. The name is stored as well, so that a later kind of attachment can keep its path under a new
number. State without a name keeps the volume's path, which no new attachment can get.

## Copies of an agent's state

A random id in the state directory separates agents with one name, but a copy of the directory has the
same id, and the secrets too.

| Option | Result |
|---|---|
| Draw a new id at each start without attachments | An attach that was committed but not yet stored could then be neither repeated nor detached without force |
| Let the servers fence a writer once another one has written | Covers every kind of copy. But a member that missed an announcement, or was rolled back, would fence the rightful writer, which fails a guest's disk. Not built |
| Bind the id to the machine id and the file's inode (chosen) | Finds copied files and cloned disks with their own machine id. A clone of a disk that keeps the machine id is not found; the API refuses it a repeated attach if its name differs |

## Order of a detach

The CLI removed the socket first, so a refusal by the API left a volume that was attached and unusable.
Holding new requests between the two calls would need a timeout for a CLI that dies in between. It is
not needed: the servers settle whatever is written after the barrier. So the agent only settles, the API
call is the single commit point, and the removal that follows names the attachment's number.

## Controller addresses

Servers state their controllers' addresses when they open or refuse a session, which reaches exactly
the client that is about to need them. The client keeps its earlier addresses behind the new ones, up to
eight, because a server may use a network that the host cannot reach.
