# The documents contradicted each other and the product

**Found by** a reader who listed every promise of the documents. Twenty-four statements disagreed with another page or with the product.

**Cause.** A change updated the page of its own subject, and not the summaries elsewhere. No test parsed the OpenAPI document strictly, so six operations had two ids.

**Fix.** Where the product was wrong, as with old disks, a loss of etcd, the metric that named volumes and the rate under a budget of 0, it was fixed. The other statements were corrected:

- The guarantees state the 200 ms, the calls that involve every zone, the budget of 0, and the clients that see no error.
- Capacity planning has the default server cap of 95%, the space pool, and the measured 708 MiB of memory for each TiB instead of 170 MiB.
- The API's page says what an instance stores, and which changes need no idempotency key. The OpenAPI document agrees with it on repetitions, and with the product on a
  restore's layout and a rack's mode.
- A host's access to a snapshot ends with the snapshot's deletion, and not with a forced detach.
- The definitions of `degraded`, the NBD errors, the limits of names and snapshots, and the conditions of a reserved standby, a spread group and a clone's time are complete.

**Cost.** None.

**Test.** `test_openapi_document_has_no_duplicate_keys`. The prose has none.
