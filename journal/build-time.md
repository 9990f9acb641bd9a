# The time of a rebuild

**Problem.** A build from scratch took 6,050 processor seconds for 824 steps, and a change of `volume.proto` recompiles over half of them. With nine checkouts on one machine, the compiler took 84% of its processors.
About 4 s of each file is the same: parsing Abseil, protobuf and spdlog, and instantiating their templates.

Processor seconds for one file, on a loaded machine. The two series ran at different loads, so compare only within a row pair.

| Compiler | `promotion_rules.cc` | `rebalancer.cc` | `copy_source.cc` | Precompiled header |
|---|---|---|---|---|
| GCC, `-O2` | 5.7 | 6.6 | 8.3 | |
| ... with a precompiled header | 4.2 | 4.4 | 6.4 | 171 MB |
| GCC, `-O2`, second series | 4.4 | 5.3 | 6.3 | |
| Clang, `-O1` | 4.4 | 4.6 | 6.1 | |
| ... with a precompiled header | 1.9 | 2.6 | 3.7 | 33 MB |

**Wrong guess.** A precompiled header was expected to remove most of GCC's time. It removes a quarter, because GCC defers template instantiation to the end of each file: that was 46% of what remained.
Clang's `-fpch-instantiate-templates` does that work once. Neither Clang nor `-O1` gains anything alone.

**Choice.** The preset `dev` uses Clang with a precompiled header, and `make check` uses it. Releases and CI stay with GCC and no such header, so they still notice a missing include. CMake's own support
puts the header into the build directory, whose path would keep checkouts from sharing ccache entries, so it is built once into the user's cache directory.

A unity build also saves the repeated part, but any edit then recompiles 16 files, and checkouts share almost no cache entries. It stays for the sanitizers and the linter, which build from scratch.

Each generated protocol file used to depend on all `.proto` files, and now depends on its imports.
