# The README's commands did not compile

**Found by** a run of `make demo` on a fresh clone. It stopped at `absl::AsciiStrToLower` in `api/segment_views.cc`.

**Cause.** The file lacked its include. CI built only with `UNITY_BUILD=ON`, where an earlier file of the batch supplied it.
CI never ran the README's commands as they stand.

**Fix.** The include was added. It was the only missing one. `.ci/run` now runs `make demo` and `make test` without
options. Only the sanitizer build, which clang-tidy also reads, is a unity build.

**Cost.** A build of `bulkhead` without unity batches took 52 processor minutes.

**Test.** The `demo` and `test` stages of `.ci/run`.
