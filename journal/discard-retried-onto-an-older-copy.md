# A discard that had succeeded asked for a retry

A developer found this by reading. A server lists one copy of a volume at a time, and may have older ones set aside. The controller confirmed
`discard-copy` only if the server then listed none. With an older copy, it answered "retry" after a successful discard, and a retry would have deleted that
copy too if it had the same sequence number. The controller now confirms as soon as the listed copy is another one.

`KeptCopiesTest.DiscardSucceedsIfTheServerThenListsAnOlderCopy` failed before the fix.

**Cost.** None.
