# A removed server that returned blocked all creates

**Found by** a reader of the rebuild's code.

**How it showed.** A server was removed by force so that a rebuild could be accepted, and later returned. The zone rebuilt its records again, and refused creates until a second
`rebuild accept`.

**Cause.** The rebuild raised the issued incarnation only of the nodes that had reported. The returning node's was above its record's, which is the sign of a loss of etcd.

**Fix.** The rebuild raises it for the nodes that it gives up too. Their configs are below the rebuilt versions, so a second rebuild would ignore them anyway. It is still started if
such a node has a volume without a record, because that may be the only copy.

**Cost.** None.

**Tests.** `RebuildTest.RemovedServerThatReturnsNeedsNoSecondAccept`, and `RemovedServersThatReturnWithAnUnknownVolumeBringItBack` for the exception.
