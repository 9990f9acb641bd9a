#pragma once

#include "backup/block_device.h"
#include "backup/catalog.h"
#include "backup/transfer.h"

// Each function takes a complete backup, and fails with DATA_LOSS if it is damaged.
namespace bulkhead::backup {

// Reads and checks every object that the backup uses.
Status verify_backup(const Backup& backup, const TransferOptions& transfer);

// `volume` is blank or, if `is_resumed`, has only the writes of earlier calls for this backup.
// After the last write, all of the volume is read and compared. Returns the uncompressed size of
// the packs that it downloaded.
Result<std::uint64_t> restore_backup(const Backup& backup, BlockDevice& volume, bool is_resumed,
                                     const TransferOptions& transfer);

}  // namespace bulkhead::backup
