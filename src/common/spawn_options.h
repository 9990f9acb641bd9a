#pragma once

#include <spawn.h>
#include <unistd.h>

#include <csignal>

#include "common/file_descriptor.h"

namespace bulkhead {

// Owns the options of one posix_spawn(). The child has `input` and `output` as its standard input
// and output, and does not inherit the caller's blocked signals.
struct SpawnOptions {
  SpawnOptions(const FileDescriptor& input, const FileDescriptor& output, int flags = 0) {
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
    posix_spawnattr_init(&attributes);
    sigset_t blocked_signals;
    sigemptyset(&blocked_signals);
    posix_spawnattr_setsigmask(&attributes, &blocked_signals);
    posix_spawnattr_setflags(&attributes, static_cast<short>(flags | POSIX_SPAWN_SETSIGMASK));
  }
  ~SpawnOptions() {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  }
  SpawnOptions(const SpawnOptions&) = delete;
  SpawnOptions& operator=(const SpawnOptions&) = delete;

  posix_spawn_file_actions_t actions{};
  posix_spawnattr_t attributes{};
};

}  // namespace bulkhead
