#pragma once

#include <span>

#include "backup/creation.h"

namespace bulkhead::backup {

// Deletes the backups that the schedule of `newest` no longer keeps, from the series of `newest`.
// Those are complete, and are of one snapshot or of one group.
Status delete_expired_backups(std::span<const CreateResult> newest, std::size_t keep_count,
                              std::size_t thread_count);

}  // namespace bulkhead::backup
