#pragma once

#include <memory>

#include "io/event_loop.h"
#include "ublk/driver.h"

namespace bulkhead::ublk {

// Use it on the thread of `loop`. If it is destroyed with an open queue, the process must exit, and
// the kernel then holds the device's requests for the next one.
std::unique_ptr<Driver> create_kernel_driver(EventLoop& loop, std::uint32_t device_number);

// Returns the kernel's feature flags, or why this process cannot serve a device. It blocks briefly.
Result<std::uint64_t> query_kernel_features();

}  // namespace bulkhead::ublk
