#pragma once

#include "backup/series.h"

namespace bulkhead::backup {

// Deletes a backup of any stage, and removes those objects of the series' deleted backups that no
// other backup uses. It needs no lock: it may run along with creates and other deletions, and a
// repetition finishes an interrupted one. journal/backups.md has the argument.
Status delete_backup(const Series& series, const std::string& suffix, std::size_t thread_count);

}  // namespace bulkhead::backup
