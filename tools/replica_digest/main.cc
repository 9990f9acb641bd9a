// Prints one JSON line for each replica on the disks of stopped servers, with a digest of its
// content. Replicas that read the same have the same digest.

#include <absl/strings/escaping.h>

#include <atomic>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <set>
#include <syncstream>
#include <thread>

#include "io/wait_for_value.h"
#include "protocol/node_state.pb.h"
#include "security/crypto.h"
#include "storage/device/disk_label.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

std::set<std::uint64_t> list_chunk_offsets(EventLoop& loop, Store& store, PairId pair_id) {
  const std::uint64_t size = store.find_replica(pair_id)->size;
  std::set<std::uint64_t> offsets;
  for (ChangePage page; page.end_offset < size;) {
    page = wait_for_value<ChangePage>(loop, [&](auto on_done) {
      store.list_changes(pair_id, Sequence(), {page.end_offset, size - page.end_offset}, on_done);
    });
    for (const Change& change : page.changes) {
      for (std::uint64_t offset = round_down(change.range.offset, kChunkSize);
           !change.is_zero && offset < change.range.get_end(); offset += kChunkSize) {
        offsets.insert(offset);
      }
    }
  }
  return offsets;
}

std::string compute_digest(EventLoop& loop, Store& store, PairId pair_id) {
  const std::uint64_t size = store.find_replica(pair_id)->size;
  std::string summary = std::to_string(size);
  for (const std::uint64_t offset : list_chunk_offsets(loop, store, pair_id)) {
    const auto content = wait_for_value<ReadResult>(loop, [&](auto on_done) {
      store.read(pair_id, {offset, std::min(kChunkSize, size - offset)}, on_done);
    });
    const std::string_view bytes = content.data.as_string_view();
    if (!storage::is_all_zeros(bytes) || !content.bad_blocks.empty()) {
      summary += fmt::format(" {} {} {}", offset, content.bad_blocks.size(), compute_sha256(bytes));
    }
  }
  return absl::BytesToHexString(compute_sha256(summary));
}

Status print_digests(const std::string& path) {
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = path}));
  BULKHEAD_ASSIGN_OR_RETURN(regions, read_shard_regions(*file));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  for (const ByteRange& region : regions) {
    const std::unique_ptr<Disk> disk = create_file_disk(*loop, file, region);
    const auto store =
        wait_for_value<Result<std::unique_ptr<Store>>>(*loop, [&, &loop = *loop](auto on_done) {
          Store::open(loop, *disk, {.is_read_only = true}, on_done);
        });
    BULKHEAD_RETURN_IF_ERROR(store.status());
    std::osyncstream output(std::cout);
    for (const PairId pair_id : (*store)->list_replicas()) {
      pb::ReplicaRecord record;
      record.ParseFromString((*store)->find_replica(pair_id)->metadata);
      output << nlohmann::json{{"path", path},
                               {"volume_id", std::uint64_t{pair_id}},
                               {"is_cached", record.is_cached()},
                               {"digest", compute_digest(*loop, **store, pair_id)}}
             << '\n';
    }
  }
  return {};
}

Status print_all_digests(const std::vector<std::string>& paths) {
  std::atomic<std::size_t> next_index = 0;
  const auto process_paths = [&]() -> Status {
    for (std::size_t index = next_index++; index < paths.size(); index = next_index++) {
      if (const Status status = print_digests(paths[index]); !status.ok()) {
        return make_error(status.code(), "{}: {}", paths[index], get_message(status));
      }
    }
    return {};
  };
  std::vector<std::future<Status>> workers(std::max(1U, std::thread::hardware_concurrency()));
  for (auto& worker : workers) worker = std::async(std::launch::async, process_paths);
  Status status;
  for (auto& worker : workers) status.Update(worker.get());
  return status;
}

}  // namespace
}  // namespace bulkhead

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    std::cerr << "usage: bulkhead-replica-digest DISK...\n";
    return 2;
  }
  const bulkhead::Status status =
      bulkhead::print_all_digests({arguments + 1, arguments + argument_count});
  if (!status.ok()) std::cerr << "error: " << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
