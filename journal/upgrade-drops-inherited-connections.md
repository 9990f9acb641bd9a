# An upgrade closed the connections that it had inherited

A tester who followed up leads from reading the code restarted an agent whose `socket_directory` named the same directory through a
symbolic link. The agent closed every NBD connection and reported a successful start. A truncated attachment file did the
same to one volume.

**Cause.** The agent matched inherited exports with stored attachments by the text of the socket's path, and dropped the rest.

**Fix.** An inherited export carries its own attachment, so it needs no file. For a predecessor that saves none, the match uses
the predecessor's directory. The listener is kept if both directories are the same, and otherwise the agent listens in the new
one. The connections stay in both cases.

**What remains.** If the predecessor saves no attachment and the file is damaged, the secret is lost. The agent logs an error and closes that
volume's connections. Refusing to start was rejected, because it would stop all other volumes and leave no remedy.

**Cost.** The state that an agent hands over also holds each attachment.

**Tests.** `test_upgrade_keeps_the_connections_when_socket_directory_changes` and
`test_upgrade_keeps_the_connections_of_a_damaged_attachment_file_and_rewrites_it` in `test_agent_upgrade.py`.
