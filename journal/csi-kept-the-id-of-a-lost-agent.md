# kubelet kept the id of an agent that had lost its state

**Found by** an independent tester who read kubelet's source. After the documented steps for a lost state directory, no pod on the node could mount a volume.

**Cause.** The node id holds the agent's id and public key. kubelet reads it only when a registration socket appears, so every attach was sealed to the lost key.

**Fix.** The node plugin asks the agent every 5 s, and replaces its registration socket when the id has changed. Nomad has no such socket, so its plugin needs a restart.

**Test.** `test_the_plugin_registers_again_when_its_agent_has_a_new_id` in `test_csi_calls.py`. No test runs a real kubelet through this.
