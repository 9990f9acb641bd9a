# Waiting clones held all of the API's slots for creates

**Found by** a tester of the control plane. With 200 clones of one tenant waiting for a snapshot's fetch, other tenants' creates failed with 503.

**Cause.** Each clone waited in the controller until its timeout. The API reduces its limit on calls in flight when they are slow, down to 8, and all of those were clones.

**Fix.** At most four creates in a zone wait until their timeout. The others get `pending` after 200 ms, which is below the API's latency target.

**Option not taken.** A share of slots for each tenant in the API fails again with several such tenants.

**Cost.** Concurrent creates beyond four use up their retries sooner, so a large batch of clones of a large image needs more `--retries`.

**Test.** `test_waiting_clones_leave_a_slot_to_another_tenant` in `test_tenant_isolation.py`.
