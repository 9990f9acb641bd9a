# Settings in the inventory

**Problem.** The inventory refused documented settings such as `audit_log`. Operators therefore edited the generated files, and the next
`region generate` removed the edits without a word.

**How a setting is checked.**

| Option | Result |
|---|---|
| Pass any key through | A typing mistake would stop a daemon at its next restart |
| A table of keys and types in the inventory's reader | A second list that each new setting must join, which is how the first one fell behind |
| Run the daemon's own reader on the rendered file | Chosen. Each daemon's reading of keys became a function that opens no file |

Keys on which other files or the certificates depend, such as addresses, are refused.

**How an edit is detected.** A comparison with the new content cannot tell an edit from a change of the inventory. Merging edits would leave two sources of one
setting. So `generated.json` records each file's digest, and an edited file stops the command before it writes anything.
A directory of 0.4.0 has no digests. Refusing every changed file there would break the first `region generate` after an upgrade, so only a file that would lose a key is refused, and the
others that change are copied to `replaced`.

**Not covered.** An edit on a host is invisible to the command. etcd's file takes no settings.
