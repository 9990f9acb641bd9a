#pragma once

#include <memory>

#include "common/types.h"
#include "io/disk.h"
#include "io/runtime.h"
#include "storage/engine/store_state.h"
#include "storage/store.h"

namespace bulkhead::storage {

using RecoveryCompletion = absl::AnyInvocable<void(Result<std::unique_ptr<StoreState>>)>;

// Loads the last checkpoint and replays the log, or formats a blank disk.
void recover_state(Runtime& runtime, Disk& disk, const StoreOptions& options,
                   RecoveryCompletion completion);

}  // namespace bulkhead::storage
