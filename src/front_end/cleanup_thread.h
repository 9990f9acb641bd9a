#pragma once

#include <memory>

#include "common/file_descriptor.h"
#include "common/types.h"

// One thread of the process releases what clients have shared. Unmapping a guest's memory, or
// closing its last descriptor, takes time in proportion to its size, which an event loop lacks.
namespace bulkhead {

// Thread-safe. Tasks run in the order of the calls.
void schedule_cleanup_task(Callback task);
// Blocks until the tasks that exist now have run, or for `timeout`.
void wait_for_cleanup_tasks(Duration timeout);

// The result's last owner has the descriptor closed on that thread.
std::shared_ptr<FileDescriptor> share_client_descriptor(FileDescriptor descriptor);

}  // namespace bulkhead
