# A CSI clone continued the pending request of another size

An independent tester abandoned a clone that was waiting for a fetch, wrote to the source, and requested a clone with the same name and another size. It lacked the write.

The plugin keeps the temporary snapshot for the repetition of a pending request, and recognized that by a digest without the capacity and the capabilities. Its key now includes both.
An identical request within six minutes cannot be told from a repetition, so the manual says that a clone has the content as of its first attempt.

The test is `test_a_clone_does_not_use_the_snapshot_of_a_pending_request_of_another_size`.
